# A majority decides the schema

*The choice below, to go on under the older schema, lost acknowledged rows. It has been [reversed](fencing-the-schema.md) for all but roles and privileges.*

The catalog used to be a group's rows that every site held eagerly. That gave DDL a place in the serial order for nothing, but
it was two-phase commit among all sites. No DDL worked while one port was away, and a cut during DDL at the smallest port
refused every booking at all 14 until the heal.

**Something had to give.** A cut-off port cannot know whether a change has committed. It can stop using the table, or go on
under the older schema. We chose the second, and made it safe: rows are never ahead of their schema, old rows stay readable
under every later one, and whatever must hold for all rows is proved by their owners first. The rows keep their one serial
order. [The promises](../docs/migrations.md) say what is left, and `core/src/leader/control/schema/mod.rs` how.

## Not chosen

| option | why not |
| --- | --- |
| Fences at a majority, with the origin as the only decider | Lose the origin, and that majority is stuck as before. |
| One home site for the schema | No login could be revoked while that site is away. |
| Publishing the transaction's rows when the change is decided | Its reads were made at the earlier position, and no longer hold. Holding them would need read locks. |
| Each site adopting the change at a position of its own | A reader could then meet a row with a column that it does not know yet. |
| Changes in the streams | Every site would repeat each change to every other, and keep it for those that are away. |
| Only `admin_sites` as voters | With one or two listed sites, that is the home site again. |
| Validations' verdicts in the catalog, as before | A round of consensus for each owner. They are now notes in each site's own stream. |

## What we got wrong

- **A drop was final at once.** Seed 701613 had a site under the older schema read a table that had been reclaimed. Rows now go
  only after every site has adopted the drop, and a dropped index is kept up until then.
- **A validation failed whoever wrote a duplicate**, so a refused index went on refusing writes. Duplicates now only fail the
  index until their owner has vouched for its rows, and the end of a validation needs only a majority.
- **The WARNING was lost on a lone COMMIT**, which is how migrations send it. The first real test found that.
- **The leader spun** twice, on news that it could not act on yet (seeds 701300 and 703029).
- **Changes arrive at positions that have passed, or are yet to come**, and two places assumed otherwise. A new leader reused a run
  from below a change that it had adopted, which let DDL miss the change before it (seed 20902510 at `04f51ee`). And a member that was
  replaying its log was outvoted for having later catalog rows than it knew of (20900219). It took sweeps of thousands of seeds to show either.
- `verify` required each answer to have exactly the columns added by its position. It flagged 1 to 105 answers a run, as it
  should have: for about a round trip, every site runs the older schema at later positions. It now requires a prefix of the added
  columns, with all that had been acknowledged without a warning.

## Checks

The model (`model/src/schema.rs`) has 805,474 states, and finds each of 7 planted mistakes within 12 steps. The simulator catches
the core's 5 within 84 seeds that change the schema often. In every seed, no refusal of a transaction on its site's private
rows may blame another site.

## A migration under load

14 ports of one node each, 660,000 rows and 2,000 transactions a second, in a development build, on 32 cores that other work
kept at a load of about 60. The smallest port sent one block a statement at a time: a new column, an index, a CHECK and a unique
index on `bookings`, and a new table with a row. It took 4.9 s, of which COMMIT was 0.7. No transaction was refused, and booking p99
was 97 ms over 25 s, and 223 ms in the worst second. It is a single run, and the one before it, with no migration, had a p99 of 701 ms
and 4 refusals while the machine was starved.
