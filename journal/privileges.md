# Privileges on single objects

**The problem.** Roles had three levels, each the same on every table and at every site. In a trial as a new operator, a till's role
logged in at head office and rewrote the payroll. A terminal should be able to call `book` and nothing else, and that must cost
a booking nothing.

## Where the grants are kept

| option | for | against |
| --- | --- | --- |
| In the role's row | A transaction reads that row anyway. | Functions have no stable id, so every rename and drop would have to rewrite roles. A missed case gives a new table the old one's grants. |
| **In the object's entry**, as in PostgreSQL | A grant follows a rename and ends with a drop, with no code. Plans already depend on that entry, so a REVOKE makes them out of date by itself. | The role's row no longer says whether the role can write. |

We chose the second, without building the first. Sessions do need to know whether a role can write, because a reader's statements never go
to the leader and draw on another pool of memory. So each role has one derived flag, `has_write_grants`, which is worked out again by the
statements that can set it. If it is stale, it is stale towards "can write", which only affects routing.

## Where they are checked

The guard between SQL and the store sees every read and write, and was the obvious place. But it sees keys, so it cannot tell a
read through a view, or by a foreign key, from a direct one. It would also let `SELECT * FROM payroll WHERE false` and EXPLAIN pass.

So the compiler lists what each statement and each function needs, and a run compares that list with the role's serials. A member of
`tidemark_writer` or `tidemark_admin` skips all of it: its cost is one untaken branch for each statement and each call. The guard still
enforces the three levels, as a second line.

## One difference from PostgreSQL, on purpose

PostgreSQL lets every role call a new function, also a `SECURITY DEFINER` one, and its manual tells users to revoke that at once.
Here such a function is closed until it is granted. A script that revokes from `PUBLIC` first behaves the same in both.

## Dropping a role

Closing the role's connections would have been simplest, but clients already rely on `42501` at the next statement. So each node looks
at its logged-in roles whenever the schema changes, and stops only the work that is under way.

## Not measured

The cost for a role that has only grants, which reads its own row and `PUBLIC`'s twice in a transaction, has not been timed.
