# Making an index sooner

Beside PostgreSQL, the two worst ratios were those of `CREATE INDEX` and `CREATE UNIQUE INDEX`. Each had one cause that was not work on the index.

| on 2,000 and 20,000 rows, in ms | before | after | PostgreSQL 15 | change |
| --- | --- | --- | --- | --- |
| `CREATE INDEX`, until it is ready | 614, 894 | 59, 130 | 3, 10 | The builder waited for its next look. It then took the page that the statement itself had built for a rival's work, and paused for 500 ms. |
| `CREATE UNIQUE INDEX` | 26, 218 | 15, 112 | 2, 11 | It compared all the rows in memory, and then looked for a rival of each entry again. That was 29% of its profile. |

These are single runs on a crowded machine. What is left is mostly the write of each entry, which first reads its key: that is also 35% of a bulk `DELETE`.

At 200,000 bookings, with tests running on the same four cores and before these changes, 33 of 77 cases took over 3 times PostgreSQL's time, and 9 over 10. No answer differed. The others of those nine were bulk writes, a
large `OFFSET` and a month's sum by an index, and have not been worked on.
