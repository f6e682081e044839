# A consumer that goes by `seq` misses what takes no number

It was what is left of [two](feed_by_seq_skips_changes_of_new_history.md) [bugs](feed_consumer_drifts_after_column_changes.md) that an independent test of the stated limits found. Cursors have neither.

**Another history that has passed the number.** No fix is possible while a bare `seq` is taken at all. A consumer of this cluster and one of an earlier cluster send the same bytes
to the same state. The first must be answered, so the second is.

**A change of columns.** A consumer that got to change 10 before the ALTER sends the same call as one that got there after it, and only the second has the right rows. Neither way to part them has been built:

- Refuse every `seq` but 0 from then on, as for a replaced table, or only those of changes from before the ALTER. Then nobody can page through the older changes by `seq`, as `verify` and `replay` do after their own ALTERs.
- Give the ALTER a number in each owner's feed. The site that runs it does not know where the other owners' feeds end, so each would have to number it as it adopts the change. That needs a new format.

Neither would be a fix. Both refuse a consumer that starts from 0 after the ALTER and pages by `seq`, and the manual promises that one its changes, with the added column (C169).
The one way that refuses nobody is an update in the feed for every row. Then ADD COLUMN would rewrite the table at every owner, and raise every `_version`. So no fix keeps the other promises.

**A change of a later primary key before format 11.** It is stored as a plain update, with no old key, and the upgrade has no position by which to refuse it. Such changes expire an hour after the upgrade.
[One from just before the key's commit](feed_hides_change_of_key_before_its_commit.md) has been fixed.

**Fix.** All that argued within the promise to take a `seq`, and that promise was the fault. Any number but 0 now gets `22023`. It is not `55T04`, on which an old consumer would start again for ever.
The wait for a `seq` past the end goes with it. A table whose later key has no position refuses 0, which closes the last case.

A `seq` was also the only way to read what is left of a trimmed feed, which the runbook and `verify` need. So that error now ends with a cursor.

**Test.** `tests/defects/core/feed_by_seq_misses_what_takes_no_number.py`.
