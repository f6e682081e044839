# Checking the promises at `2ac84a1`

[tests/promises/promises.md](../tests/promises/promises.md) has the results of a later check. This is what changed in the checks, and what was seen and left.

**`woven_lost_port` failed now and then, through its model.** The model learned of a lost port's [jump in numbers](bugs/lost_port_raises_numbers.md) only from a raised number.
A compare-and-set that the jump had failed could come first. Such a failure now counts as the jump's first sign too, but a raised number must bear it out later.
The rest is stricter than before. No jump is believed before `retire` began, for a group that the lost port was not in, or once an unraised number has been seen after the retirement.
With the clients made to compare and set before they read, the old model failed and the new one passed. In that record 120 answers were then falsified, one at a time:
a compare-and-set's success, a version or a feed number. The new model caught each.

**`retire_lost_port` failed once, with "acknowledged 3002 of G is lost".** It let a lost port take its own last writes with it (X22), but not those that it made to its group's rows.
That run did not record who had made the write. With more writers to the group it happened in 6 of 30 runs, at `2ac84a1` too, and each lost write had been answered by the lost port within 20 ms before the cut was in force.
The check now treats both kinds alike. It also demands that the group's rows which either surviving member had read are kept. A survivor's own write is never excused.

**`mixed` asks PostgreSQL whether it refuses a write too,** and rolls that back. It now checks deferred keys first, since the new load has one.

**A site's age does not follow the wall clock.** So `a_day_later` has to move the clock that counts a node's running time, and does that in sites of one node.

**Small differences from PostgreSQL 15 that were seen, and were left at the time.** [Four have since been fixed](bugs/portal_tags_and_deferred_errors_differ.md), and so has [the last](bugs/locking_cursor_shows_changed_row.md).

- When a write with RETURNING is fetched from a portal in parts, its tag counts all its rows. PostgreSQL counts only the last part. Executed again after its end, it can have another tag.
- DDL beside an open cursor, or beside deferred checks that are pending, is sometimes accepted where PostgreSQL says `55006`, and sometimes the other way round.
- A deferred key that `ON DELETE SET DEFAULT` or a wider parent column would show to be broken fails at COMMIT. PostgreSQL fails at that statement.
- A `NOT VALID` key is not checked again for an old orphan that the same transaction has rewritten and then updated. PostgreSQL refuses that.
- In a failed block, executing a portal that does not exist gets `25P02`, not `34000`. After `SET TRANSACTION READ ONLY`, deferred keys are checked at COMMIT, where PostgreSQL says `25006`, and a bound `FOR UPDATE` gets `25006`.
- A `FOR UPDATE` portal that is fetched in parts shows a row that its own transaction has changed in between, as it was. PostgreSQL skips that row.
