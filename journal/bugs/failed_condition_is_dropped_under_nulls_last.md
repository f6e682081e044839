# A failed condition was dropped under NULLS LAST

Found by an independent test of SQL. If the value in a WHERE failed, every row matched.

**Cause.** A scan with several probes took its filter to be whole, but setting NULLs apart makes two probes of one.

**Fix.** The step that takes terms out of the filter records that in `Scan::is_retested`.

**Cost.** None known.

**Test.** `tests/defects/sql/failed_condition_is_dropped_under_nulls_last.py`.
