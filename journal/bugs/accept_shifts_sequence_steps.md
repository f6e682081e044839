# `restore --accept` took a sequence off its steps

Class: wrong

**Found by** an independent test of the operator's tools.

**How it showed.** After `restore URL --without B` and `--accept`, a sequence of even numbers gave an odd one at B. One with MAXVALUE 200 gave 164 a second time.

**Cause.** The site skipped to the middle of its block, whatever the increment. And half of a small block is soon drawn.

**Fix.** The skip counted in steps, and took at least a million values. [New blocks](restore_without_site_repeats_sequence_value.md) have since replaced it.

**Cost.** A small sequence, such as a `smallserial`, gives `2200H` at that site until it is widened.

**Test.** `tests/defects/backups/accept_shifts_sequence_steps.py`.
