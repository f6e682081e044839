# FOR UPDATE on a row that nobody else wants

`FOR UPDATE` used to ask the leader every time, and the answer came back through the log. That cost a sync, so it took 1.6 to 2.2 ms
where a SELECT took 0.15, and a whole tide and lead on a row of the early lane. Most rows that applications lock are wanted by nobody else.

Figures are from single runs of `workloads/hot-row/two-sites` and `workloads/hot-row/run` on an 8-core virtual machine, in the `dev`
profile.

## Options

| option | for | against |
| --- | --- | --- |
| Ask the leader, but outside the log | Two blocks can never both get a row. | At a follower it still takes four more wake-ups and two messages, which we put at three times a SELECT. Not built. |
| A node keeps the right to grant the rows that it has had before | The same, and quick for a row that is used again. | The first use of each row is as slow as before, and most uses are first ones. Not built. |
| **The node answers at once if it knows of no rival, and tells the other members afterwards** | It costs a look at a table. | Two nodes can grant one row within the time of a message. One block then gets `40001`. |

The queue was never a lock, and the replay at COMMIT decides anyway, so the third option risks only a retry. The message makes the
leader put later blocks behind this one, and makes the other nodes ask. `FOR UPDATE` then took 153 to 180 µs beside SELECTs of 136 to
174, at each of six nodes, leaders and followers alike.

## What went wrong

- **Every row that another node had locked in the last second counted as contended.** TPC-C's popular stock rows then often went to the
  leader, each time with a replay of the whole block. Now the next change to such a row is taken for that block's commit.
- **A lease protected every row that its block had read.** In TPC-C each new order reads the warehouse's tax, so payments, which change
  only its takings, waited for one lease after another. Only a retry's lease protects its reads now.
- **Two blocks that locked two rows in opposite orders waited a second**, until a place expired. The leader now looks for the circle.
  These three changes together took TPC-C's blocks from 311 a second to 566, with 96 clients at each site and four warehouses.
- **With one client at each port, the first port made 14 times the changes of any other** (391 against 27). No site saw a queue, so none
  asked for a standing fence. Asking for a row that another site has just changed now counts as a collision: 82 against 46.

## The next in line

The next block's request runs in the same poll as the COMMIT before it, and shares its log entry. So it does not wait for a sync of its
own (`the_next_in_line_gets_its_place_with_the_last_ones_commit`). Its answer shows that commit, and so may not leave any sooner. One row
therefore serves one block for each sync and three round trips to the client, at either of two sites.

## A group's row

**Compare-and-set** outside a block gets no `40001`, so nothing helped it. A write that changes no row, straight after a read, now counts as
a loss. If the same read comes again and finds the row changed, it waits for a lease, and the connection keeps that for its next transaction.

| changes a second from four ports, and the fewest and most at a port | 1 client at each | 8 | 64 |
| --- | --- | --- | --- |
| before (`8cb1c46`) | 20 (0, 111) | 26 (0, 143) | 17 (0, 90) |
| a lease after each loss, and for the next 16 | 32 (42, 46) | 217 (290, 309) | 207 (295, 384) |
| and the clock stays 5 ms at its tide for the winner to come back | 151 (186, 232) | 502 (638, 744) | 429 (540, 759) |

The last row also has other changes of that day, which made commits cheaper. A lone client still misses 200: it now and then tries without a
lease, or comes back too late, and then waits for a whole tide.

Beside freight the row is early, so each lease needs a late fence, which starts a lead from now. That served 6 to 11 blocks a second. A
COMMIT now hands its fence to the next in line, for up to 50 ms. With 8 clients at each port beside 2,000 freight transactions a second, that
gave 79 a second for compare-and-set, 76 for `FOR UPDATE` and 89 for plain blocks. Bookings kept a p99 of 8 ms, and replans 329.

**A block that begins just after another site's commit** read the old row, and always failed. It now waits until its snapshot has reached the
moment at which it began, but only on reading a group's rows. Doing that for every copy would add a link to each booking where there is one
lane. Drivers open blocks for plain queries too, so a statement whose blocks keep ending without a write stops waiting.
