"""Signatures and proofs for forged archives, following the specification. For tests only."""

import hashlib
import itertools
import random

from tally_verifier.crypto import ed25519
from tally_verifier.crypto.bids import Ciphertext, build_bid_statement
from tally_verifier.crypto.one_of_many import derive_generators
from tally_verifier.crypto.ristretto import (
    GENERATOR,
    ORDER,
    encode_points,
    encode_scalar,
    sum_products,
)
from tally_verifier.crypto.transcript import Transcript

NEUTRAL_POINT = ed25519.EdwardsPoint(0, 1)
POINT_OF_ORDER_2 = ed25519.EdwardsPoint(0, ed25519.PRIME - 1)


def hash_to_integer(data):
    return int.from_bytes(hashlib.sha512(data).digest(), "little")


def encode_edwards_point(point):
    inverse = pow(point.z, -1, ed25519.PRIME)
    x, y = point.x * inverse % ed25519.PRIME, point.y * inverse % ed25519.PRIME
    return (y | x % 2 << 255).to_bytes(32, "little")


def expand_seed(seed_byte):
    """Return the nonce prefix, the secret scalar and the public key of a seed of protocol.md 11."""
    prefix, secret = divmod(hash_to_integer(bytes([seed_byte]) * 32), 2**256)
    secret = secret & (2**254 - 8) | 2**254
    return prefix, secret, encode_edwards_point(ed25519.multiply_point(secret, ed25519.BASE_POINT))


def sign_message(seed_byte, message, torsion=NEUTRAL_POINT):
    """Sign by RFC 8032, and add `torsion` to R."""
    prefix, secret, key = expand_seed(seed_byte)
    nonce = hash_to_integer(prefix.to_bytes(32, "little") + message) % ORDER
    nonce_point = ed25519.add_points(ed25519.multiply_point(nonce, ed25519.BASE_POINT), torsion)
    commitment = encode_edwards_point(nonce_point)
    return commitment + encode_scalar(nonce + hash_to_integer(commitment + key + message) * secret)


def create_bid(keys, context, slot):
    """bids.md 3.2, 5.2 and 6."""
    rng = random.Random(slot)
    randomness = rng.randrange(ORDER)
    elements = [randomness * key for key in keys.points]
    index, offset = divmod(slot, keys.layout.steps_per_element)
    if index < len(elements):
        elements[index] += keys.layout.slot_weights[offset] * GENERATOR
    ciphertext = Ciphertext(randomness * GENERATOR, elements)
    statement, transcript = build_bid_statement(keys, context, ciphertext)

    all_digits = list(itertools.product(*map(range, statement.radices)))
    rows = []  # rows[i][t] is the pair (sigma, a).
    for radix, digit in zip(statement.radices, all_digits[slot], strict=True):
        masks = [rng.randrange(ORDER) for _ in range(radix - 1)]
        rows.append([(int(t == digit), mask) for t, mask in enumerate([-sum(masks), *masks])])
    coefficients = [0] * 4
    for value, factors in zip(statement.values, itertools.product(*rows), strict=True):
        term = [value]
        for bit, mask in factors:
            term = [bit * low + mask * high for low, high in itertools.pairwise([0, *term, 0])]
        coefficients = [sum(pair) for pair in zip(coefficients, term, strict=True)]

    alpha, beta, *taus = (rng.randrange(ORDER) for _ in range(5))
    pairs = list(itertools.chain(*rows))
    bases = [GENERATOR, *derive_generators()[: 2 * len(pairs)]]
    commitments = encode_points(
        [
            sum_products([alpha, *(s for _, a in pairs for s in (a, -a * a))], bases),
            sum_products([beta, *(s for bit, a in pairs for s in (bit, a * (1 - 2 * bit)))], bases),
            *(tau * GENERATOR for tau in taus),
            *(tau * statement.key + coefficients[i] * GENERATOR for i, tau in enumerate(taus)),
        ]
    )
    transcript.append(commitments)
    (x,) = transcript.derive_scalars("challenge", 1)
    scalars = [bit * x + mask for row in rows for bit, mask in row[1:]]
    scalars += [alpha + beta * x, sum(s * x**i for i, s in enumerate([*taus, randomness]))]
    return ciphertext.encode() + commitments + b"".join(map(encode_scalar, scalars))


def create_dealing(parameters, dealer):
    """A valid dealing (keys.md 4.3) whose secrets are all 1 and whose encrypted shares are 0."""
    body = GENERATOR.encoding * (1 + parameters.secret_count * parameters.threshold)
    body += bytes(32 * parameters.secret_count * len(parameters.recipient_keys))
    transcript = Transcript(
        "tally v1 dealing", parameters.digest, bytes([dealer]), body, GENERATOR.encoding
    )
    challenges = transcript.derive_scalars("challenges", parameters.secret_count + 1)
    return body + GENERATOR.encoding + encode_scalar(1 + sum(challenges))
