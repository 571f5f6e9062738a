# Small sheets took seconds

A model found this while testing the commands. An 18 kB workbook of sums took 5.7 s of CPU time, a 1 MB CSV of currency marks 9.2 s, and 590,000 rows of notes 30 s. No release had this bug.

## Cause

Formulas had no total budget, an open subtitle was classified again for each later note, each mark rescanned its clause, and each word was compared with every list for every prefix.

## Fix

A worksheet has an input budget proportional to its formulas, and a result past it is not trusted. A subtitle is classified once. The ninth mark of a text counts as a statement without being judged. The long word lists are indexed.

The three files now take 0.07 s, 0.28 s and 4.6 s on a loaded machine, without LTO. The last release, which did not read notes for exclusions, takes 0.02 s, 0.19 s and 0.23 s. Only the budget has a test, since no test is timed.

Tests: `formulas_past_the_input_budget_are_not_trusted`.
