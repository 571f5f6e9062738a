# Award claim proof

Only version 1 rounds have public claims. [Private awards](private-awards.md) replaced them.

## Problem

Totals give a clearing step but name no winner. A carrier must show that its recorded bid is at or
below that step, without revealing the step or `r`.

## Options

The first three were counted, not built. Sizes are for `k = 3`.

| Option | Bytes | Verifier's work | Outcome |
|---|---|---|---|
| Reveal `r` | 32 | 87 multiplications | reveals the price |
| The validity proof again, with losing slots mapped onto a winning one | 864 | a whole bid, and up to 256 products because the list loses its structure | works, but repeats what is known |
| Prove that the sum of the elements up to the clearing step is not zero | | | wrong when the clearing step is inside an element |
| **Signed sum of elements, then one digit of radix `2k`** | 352 | additions, and 20 multiplied points | chosen |

The bid is already proved valid, so at most one slot is set and random coefficients are unnecessary.
Adding the elements before the clearing step's element, and subtracting that element, gives `B^t`,
`−B^t` or zero. The sign tells the boundary element from the earlier ones, so the list of winning
values has at most `2k` entries. It reuses the one-of-many prover and equations unchanged.

The list is padded with 1 to a fixed length, so the proof's size does not depend on the clearing step.
Zero, the padding of the validity proof, would be a break here: every bid in a later element sums to
zero. The tests run a dishonest prover at every index for every losing step.

The claim is sound only for a valid bid. Callers take the bid from the counted set.

## Cost

From `cargo bench -p tally-crypto --bench bids claim`, on one core of a shared AMD EPYC machine: proving
takes 0.6 ms at step 128. Verifying takes 0.13, 0.41 and 0.69 ms at steps 0, 128 and 255. The growth is
the decompression of the bid's elements up to the clearing step; later elements are only hashed.

The verifier takes no random generator, so that a replica's execution stays deterministic. It folds the
three equations with weights hashed from the whole proof.
