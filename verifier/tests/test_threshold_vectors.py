"""threshold.json. Repair is not in archives, so only this file implements keys.md 8."""

import pytest

from tally_verifier.crypto import decryption, dkg
from tally_verifier.crypto.bids import Ciphertext
from tally_verifier.crypto.layout import Layout
from tally_verifier.crypto.plaintext_check import _parse_report
from tally_verifier.crypto.ristretto import GENERATOR, FieldReader
from tally_verifier.crypto.transcript import Transcript
from tally_verifier.errors import InvalidProofError, InvalidValueError, MalformedError
from vectors import format_points, format_scalars, load_vectors, parse_point, parse_scalar

VECTORS = load_vectors("threshold")
GENERATION, REPAIR = VECTORS["key_generation"], VECTORS["repair"]
DECRYPTION_NAMES = ["decryption", "decryption_v5"]
PARAMETERS = dkg.Parameters(
    bytes.fromhex(GENERATION["context"]),
    GENERATION["threshold"],
    GENERATION["element_count"],
    [bytes.fromhex(node["transport_key"]) for node in GENERATION["nodes"]],
)
DEALINGS = {
    case["dealer"]: dkg.verify_dealing(PARAMETERS, case["dealer"], bytes.fromhex(case["bytes"]))
    for case in GENERATION["dealings"]
}
KEY_SET = dkg.KeySet(PARAMETERS, [DEALINGS[node] for node in GENERATION["qualified_dealers"]])
LAYOUT = Layout(step_count=PARAMETERS.element_count, steps_per_element=1, carrier_count=6)


def read_totals(name):
    return [
        decryption.Total(
            total["bid_count"],
            Ciphertext.decode_prefix(LAYOUT, bytes.fromhex(total["ciphertext"])),
            are_elements_bound=name == "decryption",
        )
        for total in VECTORS[name]["totals"]
    ]


def verify_share_set(name, case):
    context = bytes.fromhex(VECTORS[name]["chunk_context"])
    return decryption.verify_share_set(
        KEY_SET, context, read_totals(name), case["node"], bytes.fromhex(case["bytes"])
    )


def read_key_share(node):
    data = bytes.fromhex(GENERATION["nodes"][node - 1]["key_share"])
    assert data[:2] == bytes([1, node])
    return FieldReader(data[2:], PARAMETERS.secret_count).read_scalars(PARAMETERS.secret_count)


@pytest.mark.parametrize("case", GENERATION["dealings"])
def test_valid_dealing(case):
    dealing = DEALINGS[case["dealer"]]
    assert dealing.digest.hex() == case["dealing_digest"]
    assert dealing.commitments == [
        [parse_scalar(each) * GENERATOR for each in row] for row in case["polynomials"]
    ]
    for node, expected_shares in zip(GENERATION["nodes"], case["shares"], strict=True):
        index, ephemeral = node["node"], dealing.ephemeral_key
        shared = parse_scalar(node["transport_secret"]) * ephemeral
        shares = dkg.decrypt_shares(
            PARAMETERS.digest,
            dealing.dealer,
            index,
            ephemeral,
            shared,
            dealing.encrypted_shares[index],
        )
        assert format_scalars(shares) == expected_shares


@pytest.mark.parametrize("case", GENERATION["invalid_dealings"], ids=lambda case: case["reason"])
def test_invalid_dealing(case):
    with pytest.raises(MalformedError if "non-canonical" in case["reason"] else InvalidProofError):
        dkg.verify_dealing(PARAMETERS, case["dealer"], bytes.fromhex(case["bytes"]))


@pytest.mark.parametrize("case", GENERATION["complaints"])
def test_complaint(case):
    arguments = (
        PARAMETERS,
        DEALINGS[case["dealer"]],
        case["complainer"],
        bytes.fromhex(case["bytes"]),
    )
    if case["upheld"]:
        dkg.verify_complaint(*arguments)
    else:
        with pytest.raises(InvalidValueError, match="the shares are correct"):
            dkg.verify_complaint(*arguments)


def test_key_set():
    assert PARAMETERS.digest.hex() == GENERATION["parameters_digest"]
    assert KEY_SET.digest.hex() == GENERATION["key_set_digest"]
    assert format_points(KEY_SET.encryption_keys) == GENERATION["encryption_keys"]
    commitments = [point for row in KEY_SET.commitments for point in row]
    assert format_points(commitments) == GENERATION["combined_commitments"]
    for node in GENERATION["nodes"]:
        keys = KEY_SET.compute_verification_keys(node["node"])
        assert format_points(keys) == node["verification_keys"]
        assert keys == [share * GENERATOR for share in read_key_share(node["node"])]


@pytest.mark.parametrize("name", DECRYPTION_NAMES)
def test_decryption(name):
    vector = VECTORS[name]
    share_sets = [verify_share_set(name, case) for case in vector["share_sets"]]
    weights = decryption.compute_lagrange_coefficients([each.node for each in share_sets])
    assert format_scalars(weights) == vector["lagrange_coefficients"]
    expected = [[value * GENERATOR for value in lane] for lane in vector["plaintexts"]]
    assert decryption.decrypt_totals(read_totals(name), share_sets) == expected
    assert decryption.derive_seed_base(PARAMETERS.context) == parse_point(vector["seed_base"])
    assert decryption.derive_seed(PARAMETERS.context, share_sets).hex() == vector["seed"]


@pytest.mark.parametrize(
    ("name", "case"),
    [(name, case) for name in DECRYPTION_NAMES for case in VECTORS[name]["invalid_share_sets"]],
)
def test_invalid_share_set(name, case):
    with pytest.raises(InvalidProofError):
        verify_share_set(name, case)


def test_repair():
    node, secret_count = REPAIR["node"], PARAMETERS.secret_count
    request_digest = Transcript(
        "tally v1 repair request",
        KEY_SET.digest,
        bytes([node]),
        bytes(REPAIR["helpers"]),
        bytes.fromhex(REPAIR["transport_key"]),
    ).derive_bytes("digest")
    assert request_digest.hex() == REPAIR["request_digest"]

    summands = []
    for case in REPAIR["contributions"]:
        helper = case["helper"]
        reader = FieldReader(bytes.fromhex(case["bytes"]), 1 + secret_count * PARAMETERS.threshold)
        ephemeral, values = reader.read_point(), reader.read_scalars(secret_count)
        shared = parse_scalar(REPAIR["transport_secret"]) * ephemeral
        summands.append(dkg.decrypt_shares(request_digest, helper, node, ephemeral, shared, values))
        for expected in case["masks"]:
            pair = bytes(sorted([helper, expected["peer"]]))
            point = (
                read_key_share(helper)[-1] * KEY_SET.compute_verification_keys(expected["peer"])[-1]
            )
            transcript = Transcript("tally v1 repair masks", request_digest, pair, point.encoding)
            masks = transcript.derive_scalars("masks", secret_count)
            assert format_scalars(masks) == expected["scalars"]
            assert reader.read_points(secret_count) == [mask * GENERATOR for mask in masks]
    repaired_share = map(sum, zip(*summands, strict=True))
    assert format_scalars(repaired_share) == format_scalars(read_key_share(node))


def test_wide_element_is_valid_only_beyond_64_bits():
    def encode_report(value):
        return (1).to_bytes(4, "little") + b"\0\0\2" + value.to_bytes(16, "little")

    assert _parse_report(encode_report(2**64), 1) == [2**64 * GENERATOR]
    with pytest.raises(InvalidValueError, match="below 2"):
        _parse_report(encode_report(2**64 - 1), 1)
