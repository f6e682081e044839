# A repeat failed on the rows of its own first attempt

**How it showed.** Two attempts of one block overlapped. The repeat had its first answer, the first attempt committed, and the repeat's next INSERT got `23505` for that attempt's row.
Its client could take the request for failed (P6, P74). It took an advisory lock, FOR UPDATE or a write that changed nothing in between. A wait for a third session's lock gave a plain `55P03`.

**Cause.** The leader was asked about the id once, before the first answer. Those statements move the block to a newer snapshot, which had the commit. A block that fails never reaches the check at COMMIT.

**Fix.** The leader is asked again whenever a run was at a later position than the last one for which it was asked, and after any failed wait for a lock.

**Test.** `tests/defects/sessions/repeat_meets_its_own_rows.py`. The move to fresher rows of a group goes through the same check, and is not staged there.

**Cost.** A block under an id takes one more trip to the leader each time that its snapshot moves on. If it may write and the leader is out of reach, it is refused then, and not only at COMMIT.
