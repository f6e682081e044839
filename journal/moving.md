# Moving a PostgreSQL database in and out

## The problem

`pg_dump | psql` got `54000` at 600,000 bookings, since each COPY is one transaction, and it put every row at one site. Spreading rows took a CSV for each table, `accepts_ids`
and `setval` by hand. The other way, `pg_dump` stopped at its first `tableoid`. [The manual](../docs/moving.md) says what there is now.

## Moving in

Only the chosen options were built, so the others have no figures.

| question | chosen | not chosen |
| --- | --- | --- |
| What is unsupported? | The site says, in a block with a savepoint for each statement. | A list in the client. It needs no cluster, but would drift, and cannot see a UNIQUE that lacks its owner column. |
| When are keys and indexes made? | Before the rows. | In the dump's order. A primary key that comes later rewrites the table in one transaction. |
| Who owns a row? | `--owner-column`. | A guess from the values. `destination` looks just like `port`. |
| Foreign keys | After the rows, on trust, as in a restore. | Before them, with tables in order. A cycle or a key to the same table breaks across batches. |
| Where does a statement end? | PostgreSQL's parser says, at each line that has a semicolon. | The dump's comments, which an edited file loses. |

The file is read twice, so that a dump which was cut short changes nothing. Rows go through `load`'s batches and progress file, with one more kind of origin.

## Moving out

We logged what `pg_dump` 15 sends to PostgreSQL, and sent each statement to Tidemark. That gave the whole list at once: `tableoid`, `acldefault`, `name[0]`, twelve empty catalogs,
`LOCK TABLE`, `PREPARE` and `EXECUTE`. Five more things would have given a dump that is wrong, and no error:

- Casts had hashed OIDs, so they would have been dumped as the user's.
- Views, defaults and checks are stored as text without `public.`, and a dump is loaded with an empty search path. A session with such a path now sees them qualified, by the code that pins them in DDL.
  That compiles each of them in each statement on the catalog, so a dump's time grows with the square of the number of views.
- `proacl` was NULL, so a `SECURITY DEFINER` function would have come out open to every role.
- `pg_depend` did not say that a function needs the table whose rows it returns, or a default its sequence.
- Under the scope `'own'`, the dump would have lacked the other ports' rows. The connection's name is all that tells `pg_dump` from a report, so that decides its default.

The first real dump showed three more: the default `tidemark.local_site()`, which PostgreSQL cannot load; a NULL `nspacl`, which revoked the use of `public`; and no link from a
row type to its table.

A sequence still comes out with one site's counter. No site knows another's.

## Measured

Three sites of one node, 82 to 118 ms apart, with report copies at one of them. The dev profile, on 32 cores with a load average of 45 to 170, so the times are rough. One run for each figure.

| bookings | file | `import` | `pg_dump` | into PostgreSQL |
| --- | --- | --- | --- | --- |
| 30,000 | 2 MB | 7.4 s, 5.8 s | 0.3 s | not timed |
| 5,000,000 | 337 MB | 95 s; and 15 s, SIGKILL, then 33 s | 14 s, 13 s | 15 s |

After the run with the kill, PostgreSQL's dump of what came back had the same lines as the first dump, once both were sorted.

Of 23 ways to save a small dump, such as with CRLF or a byte order mark, 19 gave the same rows and 4 were refused. Two of those messages miss the cause: lines that end in CR alone give
"it has no statements", and blanks after the end marker give a count of fields.

## Not built

Enums, domains, partial and expression indexes, generated columns, triggers, procedures, `EXCEPTION`, `SKIP LOCKED` and `NOTIFY`. All still get `0A000`.
