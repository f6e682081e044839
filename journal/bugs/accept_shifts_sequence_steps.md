# `restore --accept` took a sequence off its steps

Class: wrong

**Found by** an independent test of the operator's tools.

**How it showed.** After `restore URL --without B` and `--accept`, a sequence of even numbers gave an odd one at B. One with MAXVALUE 200 gave 164 a second time.

**Cause.** The site skipped to the middle of its block, whatever the increment. And half of a small block is soon drawn.

**Fix.** `backup/unsaved_values.rs` counts in steps. It skips half of the present block but at least a million values, going on into later blocks.

**Cost.** A small sequence, such as a `smallserial`, gives `2200H` at that site until it is widened. What a site drew without saving is not known, so
one that drew more than is skipped can still repeat a value.

**Test.** `tests/defects/backups/accept_shifts_sequence_steps.py`.
