# Sessions' time zones

## The problem

JDBC always sends its machine's zone at login. Tidemark computed only in UTC, and so refused such a session whatever depended on
the zone. An INSERT into a table with `timestamp DEFAULT now()` got `0A000` on an application's first day.

## Where the zone lives

| option | for | against |
| --- | --- | --- |
| An argument, in `Context` | Explicit | Casts, input, `Display`, arrays, JSON, `format`, RAISE and error details all need it. One that is missed silently gives UTC. |
| The compiler rewrites each such operation to take the zone | Plans stay free of it | It rests on a list of the operations. The list for the refusals [missed seven places](bugs/login_zone_still_ignored_in_places.md). |
| **Thread-local, for the length of a closure** | Nothing below can miss it | It is hidden state, and each way in must set it. |

There are four ways in: a call, the deferred checks at COMMIT, reading parameters and writing rows. A closure cannot hold an `await`,
so no zone outlasts its session's turn on a thread. The meter of work is thread-local for the same reason.

The zone's name travels among a call's changed settings, so the leader and a replay needed nothing new. It also travels under the
name that an earlier release knows. During an upgrade such a leader then refuses, where it would otherwise compute in UTC.

jiff was already there for `AT TIME ZONE`, with its own bundle of rules, and years before 1970 were refused. For a session's zone that would
refuse `age(birthday)`. Without the refusal, 108 zones differed from PostgreSQL before 1970: the bundle merges zones that have agreed since, so
Amsterdam had the past of Brussels. The crate `tzdb_data` has the same release with each zone's own past, and jiff now reads that. jiff ends at the year 9999, so a later moment is looked up
whole cycles of 400 years earlier.

## Plans

Not folding what uses the zone would keep plans free of it. But a literal would then be parsed for each row, and the planner would
lose its constants, also in UTC. Instead the thread counts each use of the zone. If the count has moved during a compilation, the plan
depends on that zone, and is cached under its name. That needs no list of functions. All other plans are shared by all zones.

A seek of a `timestamp` column by a `timestamptz` was a trap: in Amsterdam, 02:30 and 03:30 on the day that the clocks go forward are
one moment. The range now covers the offsets of two days on either side, and the filter decides. Summaries clamp only integers, and take
their bounds from the same plan or run, so they needed nothing.

The first version mixed two zones all the same: a function takes its dependencies before the compiler finishes, and so missed this one.
`tests/sql/sessions/time_zones.slt` caught it.

## Stored texts

PostgreSQL reads a literal in a default, a CHECK or a view once. Tidemark stores the text. Keeping the author's zone beside each
text would need four new fields, and a way to say them in backups and in `pg_dump`. Instead DDL writes the offset into the literal,
and stored literals are always read in UTC, which is also what all older texts meant.

The same words may be a moment in one place and a string in the next. The search that follows renames already handles that: it keeps
those edits with which the text compiles to the same bindings.

A new CHECK that other sites must prove carries its session's zone (`RowRule::time_zone`).

## Request ids

The zone is not in a request's digest. Earlier releases leave it out, so a retry across an upgrade would be taken for another request.

## Indexes and generated columns

Every holder must compute the same entry. What PostgreSQL calls stable is refused there, and so is a function whose body depends on the zone.
Should that list miss something, they are still computed with UTC in force.

## What was compared

This was measured on the [shelved](shelved-work.md) version, and not again. 109,501 statements went to a node and to PostgreSQL 15, whose zones were of release 2025b against our 2026f. They had 31 ways to name a zone,
27 awkward times in three types, 53 expressions, and every zone from 1880 to 2025 at steps of 11 days. These differed:

| statements | what |
| --- | --- |
| 3,625 | One input, `10:00 pm`, which gets `0A000` |
| 375 | Infinite times. In the samples that were read, we give an error for `age` or for a zone's field, and PostgreSQL a number or NULL. |
| 129 | The first day of 4714 BC, whose local time may be out of range here |
| 141 | The past of 15 names: Tijuana, Chisinau and Dublin with their aliases, and `CET` and six like it, which are links here |
| 2 | `localtime`, which is a machine's zone |

JDBC 42.5 inserted and read in Singapore, Los Angeles and GMT+05:30, as text and in binary, at the three nodes of a site. The replay
test sets a zone in one request of twenty. The cost to a session in UTC was not measured.
