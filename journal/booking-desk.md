# An example application that spreads over the ports

Each ORM's quick-start passed on its own, but all of them talk to one site. Nothing showed that an application which was written for
PostgreSQL can then be spread over several, or what its author must have done beforehand. [`examples/django`](../examples/django) is that proof.

## Choices

- **Django**, because the tests already install it, and it brings forms, templates and a web server. SQLAlchemy would have needed a web framework as well.
- **One database throughout.** The guide could have started a fresh cluster of three ports, but nobody with bookings can do that. It loads a `pg_dump`,
  gives the tables an owner column, and adds two sites with `tidemark apply` while the first desk keeps running. This needed no change to Tidemark.
- **The owner columns are set by a SQL file, and not by a migration**, since PostgreSQL would refuse that migration. The file names `desk_berth` too: a dump adds
  the primary key after the table, so that table starts with a home, although its key is `text`.
- **The booking decides in Python**, as ORM code usually does, where one conditional UPDATE would never conflict. So it needs the retry of `40001`, and shows it.
- **A booking checks its destination's berth.** With report copies alone, a cut refuses nothing, and the pages for `55T01` and `55T02` could not be seen or tested.

## What failed

The first cluster file gave every port a real copy of every berth. `apply` warned that a write at Singapore could wait on every other site,
and planned three waits, of 84 to 150 ms. Now only the berths that ships sail to have real copies. That leaves one wait, of 94 ms, and no warning.

## The test

It takes the commands from the guide, and runs them in one shell, with free ports in place of the guide's. Clicks in a browser seldom collide, so a script holds two
bookings at a barrier until both have seen the last slot as free, on PostgreSQL and on Tidemark.

We saw it fail for each of three faults put into the application: no retry (the loser got a serialization failure), READ COMMITTED (PostgreSQL sold the last slot twice), and
no page for `55T02`. The page for an unknown outcome (`40003`, or a lost connection) is not tested.
