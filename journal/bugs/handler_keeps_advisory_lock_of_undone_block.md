# A handler kept the advisory lock of its undone block

**Found by** an independent test of SQL.

**How it showed.** A transaction's advisory lock that was taken in a block stayed held after `EXCEPTION` had undone that block.

**Cause.** The handler undid writes, and told the session nothing of locks.

**Fix.** The statement's answer lists those locks among the ones that its session must take back.

**Siblings.** A plain `FOR UPDATE` in such a block counts no longer either. A session's lock stays, as in PostgreSQL.

**Cost.** Others get the lock only when the statement is answered. It waits for format 13, since the list is part of what a replay compares.

**Test.** The script of this name, and `a_handler_releases_the_locks_of_its_block_and_no_others`.
