# A holder waited for good for the outcome of prepared rows

**How it showed.** Seed 84080596 with `--reshape`, at `b483f16`: a change of placement never left the Fence stage, as one site waited for the other's stream to catch up.

**Cause.** The holder had undone a change that gave it a copy. The writer, which had yet to hear of that, told it of rows that a change of the schema had prepared there.
It then adopted the undo too, and sent the outcome to the holders that were left. A later change brought the copy back, with those rows still prepared.

**Fix.** A site does not remember prepared rows of which it receives none (`Frontier::apply`), just as it forgets them when it drops a copy.

**Test.** `prepared_rows_are_remembered_only_if_their_outcome_will_come` in `core/src/site/frontier.rs`.

**Cost.** None known.
