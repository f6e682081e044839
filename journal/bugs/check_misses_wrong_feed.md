# `check` passes beside a change feed that differs (open)

**How it showed.** A row was written twice, and its first value was then changed in a holder's memory. That holder's feed gave the wrong value, and `check` passed.
That falls short of P29 and P72. It takes a fault that no checksum shows, or another bug: no crash, cut or old disk is known to cause it.

**Cause.** [Comparing](../comparing-copies.md) digests rows as of one position, and no record of the feed.

**What was tried.** No fix. Each copy trims its feed by itself, and a reseeded or new one starts later, so two copies would first have to agree on a range of `seq` that both have.

**Test.** `tests/defects/disks/check_misses_wrong_feed.py`, expected to fail.
