# `each --resume` wrote a group's rows twice

**How it showed.** By asking what the manual's "do not change the cluster's sites or groups in between" excused.

**Cause.** Only the site that did a share has its request id. After the share had moved, its new site ran it again.

**Fix.** A run's id ends in a checksum of the shares, and `--resume` refuses another.

**Test.** `tests/defects/placement/resumed_backfill_writes_twice.py`.
