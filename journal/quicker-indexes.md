# Making an index sooner

Beside PostgreSQL, the two worst ratios were those of `CREATE INDEX` and `CREATE UNIQUE INDEX`. Each had one cause that was not work on the index.

| on 2,000 and 20,000 rows, in ms | before | after | PostgreSQL 15 | change |
| --- | --- | --- | --- | --- |
| `CREATE INDEX`, until it is ready | 614, 894 | 59, 130 | 3, 10 | The builder waited for its next look. It then took the page that the statement itself had built for a rival's work, and paused for 500 ms. |
| `CREATE UNIQUE INDEX` | 26, 218 | 15, 112 | 2, 11 | It compared all the rows in memory, and then looked for a rival of each entry again. That was 29% of its profile. |

These are single runs on a crowded machine. What is left is mostly the write of each entry, which first reads its key: that is also 35% of a bulk `DELETE`.

At 200,000 bookings, with tests running on the same four cores and before these changes, 33 of 77 cases took over 3 times PostgreSQL's time, and 9 over 10. No answer differed. The others of those nine were bulk writes, a
large `OFFSET` and a month's sum by an index, and have not been worked on.

## What is left, at 500,000 bookings

On a plain build and four shared cores, 22 cases took over 3 times PostgreSQL's time at either size. Seven took over 10, and two were refused at the larger size, as too large for one transaction.
No answer differed. The aim was none over 10 and ten over 3, so it is missed.

| case | ratio | what the profile shows |
| --- | --- | --- |
| A queue's head, just after a bulk `DELETE` | 5,000 | The first scan passes 100,000 deletions in 120 ms, and the next takes 0.2. No gap is noted while the large update is still being installed, which is the likely reason that the case sees only slow ones. |
| A month's sum by an index | 37 | Three runs after a load take 255, 57 and 7 ms. The case stops after 0.3 s, so it times the first. |
| `CREATE UNIQUE INDEX`, bulk `DELETE`, pgbench's rows | 22, 18, 12 | Each written key is first looked up in RocksDB, for 15 to 30% of the time. The rest is spread over the write set, packing and the log. |
| `ADD FOREIGN KEY` | 14 | One `get` of the parent for each row. `NOT IN` on a sorted list takes 40 ms in place of 250, but must hold a parent of any size, so it was not used. |
| `(a, b) IN (SELECT ...)` | 10 | It sought by the first field, through an index, and read 11,000 rows for 500. It now seeks by the primary key if that is among the fields. |

Only the last was changed, which took it to 1.2. A run after that had 19 cases over 3 times, six over 10 and the same two refused; the rest of that difference is noise.
Taking out the look-ups would leave the bulk writes at 8 to 18 times, so those need rows that are written as sorted files.
