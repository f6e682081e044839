# A large writer did not give way to a retry's lease

**How it showed.** Seed 1247 with `--mixed`, on the day that those runs were added: a block lost three times with no fault (P21).

**Cause.** A writer waits for a lease on any key that it writes. But the writes of one that is too large for a log entry have been packed into pieces by then, so it seemed to have none.

**Fix.** The ranges of its packed writes count too (`Lease::protects_part_of`).

**Test.** `a_writer_that_is_too_large_for_one_log_entry_gives_way_to_a_lease` in `simulator/tests/promises/hot_sessions.rs`.

**Cost.** A large writer may wait for a few leases, as a small one does, also for one on a row that only lies between its own.
