# A column of corrected prices, and an expired lane, were ignored

**Found** by a model, with the commands. `price` was bid although `Corrected` or `Override` beside it had another valid price. A lane with the status `Expired` was published.

**Cause.** Beside a plain `price`, only a title with a word for a price, or only neutral words, could compete. Prices had no use for the words with which other columns recognize a newer version. `Expired` was known only for prices and carriers.

**Fix.** A title that names a version or a correction competes if its amounts lie on the lanes' grids. `Expired` excludes a lane.

**Not taken.** Letting every unknown title compete would refuse columns of costs or distances that happen to fit the grids.

**Tests.** `column_that_may_replace_the_price_is_ambiguous`, `lane_that_has_expired_or_takes_no_bids_is_refused`.
