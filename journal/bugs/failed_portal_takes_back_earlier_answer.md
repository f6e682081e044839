# A portal that failed took back the place of an earlier answer

**Found by** the random replay against PostgreSQL, once, with seed 469588007.

**How it showed.** A connection's task panicked in `fill_gaps`: a gap lay at byte 175 of an empty output.

**Cause.** If a statement no longer compiles, its BindComplete is taken back, so that a driver prepares it again. That cut the output even if another portal had run since the Bind. The replay's own messages were not recovered; the script has the same panic.

**Fix.** Nothing before the last gap is taken back.

**Cost.** None.

**Test.** `tests/defects/sessions/failed_portal_takes_back_earlier_answer.py`.
