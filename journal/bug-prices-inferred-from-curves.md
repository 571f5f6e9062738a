# A carrier's price can be inferred from what is published

**Open, and inherent in the required output.** A model found it in a review. The [threat model](../docs/threat-model.md#who-bid-where) has the rates.

The result is each lane's exact supply curve. If two weeks' bidders differ by one carrier, and the others keep their prices, the
difference of the curves is that carrier's bid. No cryptography changes that, since it follows from the output alone.

| Option | Why not |
|---|---|
| Add noise to the curves | The clearing price would be wrong, and nobody could check the result by adding the ciphertexts. |
| Decrypt only the clearing price | The curves are the product. |
| Hide from operators who bid where | The difference would lose its name, though not for a carrier that joins or leaves a small public roster. Nodes must still refuse a second bid on a lane, so it needs anonymous credentials with a tag for each lane, and an anonymous network. That is another protocol. |

The exchange must learn who won in order to pay them. If a curve has one step at or below the clearing price, that gives each winner's price.

**Expected failure:** `known_issue_totals_of_two_weeks_reveal_one_price` in `tally-crypto`.
