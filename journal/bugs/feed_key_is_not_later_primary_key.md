# The feed's key was a row id, although the table had a primary key

**Found by** an independent test of the clients.

**How it showed.** After `ADD PRIMARY KEY` or `import`, a delete named only `tidemark.row`.

**Cause.** The feed showed the stored key, and a delete keeps nothing of its row.

**Fix.** From format 11 on, a delete keeps the later key as its spelling, after the serial of the key's index, so that it is never read as another key's. [A row id stands for one key](version_repeats_under_later_primary_key.md), so a change of key is a delete and an insert. Adding or dropping the key ends the cursors. A delete from before the key, or an update from before its index was built, gets `55T04`.

**Left.** A reader from 0 or a `seq` is shown an update that changed the key, if it came before format 11. Nothing stored marks those. [One from just before the key](feed_hides_change_of_key_before_its_commit.md) was fixed later. That is part of [the known issue of `seq`](feed_by_seq_misses_what_takes_no_number.md).

**Cost.** Each write to such a table reads its row once more, and a delete is longer by its key. Consumers of such tables start again at the upgrade.

**Test.** `tests/defects/sql/feed_key_is_not_later_primary_key.py`, and [a random comparison](later_key_differs_from_declared_key.md).
