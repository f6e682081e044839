# Roles, psql's catalog queries, and testing the drivers

## Where rights are checked

A terminal's role must not change the schema, and a dismissed clerk must stop booking. Terminals keep their connections
for days, so rights that are fixed at login would make REVOKE useless. Instead a program carries its role's name and serial
number, and every run reads the role's catalog row, as it reads a table's. The two rules then do the rest: a REVOKE is fenced
at every site and has a position, and no later transaction has the old rights. There is no cache to invalidate, and the leader
does not rely on a follower's idea of a role.

The check is on `Access`, below SQL, so functions, DO and COPY need no code of their own. A second check, on a statement's
first word, only makes `DELETE ... WHERE false` fail as it does in PostgreSQL.

**Cost.** One node, 64 pgbench clients calling `book()` on a slot that is sold (so every read, and no write), a development
build on a machine with a load average near 80; nine alternating runs of 32,000 calls. Node CPU for each call:

| user | least | median | most |
| --- | --- | --- | --- |
| the administrator of the secrets file, who has no row to read | 36.2 µs | 43.8 µs | 72.1 µs |
| a role in `tidemark_writer` | 37.9 µs | 45.6 µs | 77.2 µs |

So about 2 µs, which is inside the noise, against a budget of 300. We did not try a cache.

**The price.** A role change needs every site, like any DDL: nobody can be locked out while a port is cut off. And like any
DDL, it holds up the writes that read its object, here that one role's, while its fences stand.

## Logging in

A script creates a role at one site and uses it at another at once. Waiting only when the name is not found would tell a
stranger which names exist, so every login but the first administrator's waits for the present, for a second at most, and then
makes do. On `examples/cluster.toml` a login took 8 ms for that administrator, and for a role 63 ms at NLRTM and 126 ms at
SGSIN, 150 ms downstream. Pools pay that once.

Salts used to be drawn when a node started. With stored verifiers that would have given names away, since a real role's salt
is the same at every node. Unknown names now get a keyed hash of the name. The key comes from the node secret: deriving it from
the administrator's password would have handed strangers something to test guesses against.

Request ids are prefixed with the role's serial number. With its name, a role that was dropped and made again would have been
given its predecessor's answers.

## psql's `\d`

*This was later [replaced by real tables](system-catalogs.md).*

`\d TABLE` sends ten queries, with `regclass`, `ARRAY(SELECT ...)`, UNION and a dozen functions that we lack. A real
`pg_catalog` was out of proportion. Matching whole query texts would fit one psql version and one set of flags. Matching loosely
would answer somebody's own query on `pg_class` with rows that it did not ask for.

So a query is cut into clauses, and is answered only if every output and every condition is one that we know. The test compares
the real psql 15's output with what it prints for PostgreSQL, byte for byte. That found one mistake: an index's definition quotes
its columns. psql 16.2, tried by hand afterwards, ran ten describing commands without an error or a change. `\dp` and `\sf` are refused.

The Tab key asks too, and hides the error, so for a while pressing it silently aborted an open transaction. Its queries for
tables, columns, functions and roles now go the same way, and those for types, settings and constraints get no rows.

## Exactly once, through four drivers

Killing a node at a random moment mostly hits idle connections, where a test passes without request ids. So each example
reaches the leader through a relay that withholds answers to committed bookings, and the kill waits for that. With the line that
sets the id removed from each example in turn, each failed, with four bookings answering `slot taken`: one for each connection
in its pool. We expected the drivers to trip over something at login or in their type lookups. None did.
