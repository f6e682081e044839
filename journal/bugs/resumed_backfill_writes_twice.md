# `each --resume` repeated a part

**Found by** a reading of the manual's caveats, and an independent test of the tools.

**How it showed.** After a group got another first member, `--resume` raised its rows again. So did a mistyped id, and so would one older than a day.

**Cause.** Only the site that did a share has its request id, and only for a day. Any text was taken for an id.

**Fix.** An id has the run's time, and a checksum of itself, the statement and the shares. `--resume` refuses any other.

**Cost.** Such a run must be finished by hand. An id lasts five minutes less than a day, by the operator's clock. The ids of earlier releases are
refused.

**Test.** `tests/defects/tools/resumed_backfill_writes_twice.py`, and `only_the_same_work_is_resumed_and_only_for_a_day` in `each.rs`.
