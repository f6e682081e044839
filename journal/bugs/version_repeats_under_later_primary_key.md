# A version came back under a primary key from `ALTER TABLE`

**Found by** an independent test of the clients.

**How it showed.** After a DELETE and an INSERT of one key in one transaction, or an UPDATE of the key, a stale compare-and-set won. Every imported home table has such a key.

**Cause.** The key is only a unique index, and versions go by the hidden row id.

**Fix.** From format 11 on, a row id stands for one value of the key. A row that changes its key changes its id. One that takes a key which another had when the transaction began takes that id, which it finds in the index or among the transaction's deleted entries. The core then sees what it would under a declared key.

**Rejected.** Rewriting the table at `ADD PRIMARY KEY` is limited in size, and would leave stored tables as they are. Starting above all that the transaction has deleted would make versions jump, and give the feed two changes for a key.

**Cost.** An UPDATE of such a key writes the row twice, and all its index entries. A key that the same transaction has added is followed only from the next one.

**Test.** `tests/defects/sql/version_repeats_under_later_primary_key.py`, and [a random comparison](later_key_differs_from_declared_key.md).
