# A lost temporary table's name meant the real table

**Found by** an independent check, with a node cut off for 15 s.

**How it showed.** A session had a temporary `t` in front of `public.t`. It lost its locks in the cut, and its room was swept. `TABLE t` then gave the lasting table's rows. Only writes were refused.

**Cause.** Locks were checked at a commit alone, and an empty room looks like one in which that table was never made.

**Fix.** Each run in a session with a room first reads that the session still holds it.

**Test.** `tests/defects/sessions/lost_temporary_table_means_real_one.py`.
