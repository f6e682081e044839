# Foreign keys and ids beside a site with an older schema

Foreign keys and sequences were written for a change of the schema that stopped every site. Since a majority decides a change, a site may
go on without it. A reading of the one against the other gave these cases, and each was then seen on three sites.

## A parent that is deleted by a site which knows of no child

B is the home of `countries`, and A has a real copy. With B cut off, A made `ships`, which refers to `countries`. B then deleted a country
without a look at any ship. The same can happen with no cut, for as long as the change takes to reach B.

| option | verdict |
| --- | --- |
| Document it, as before. | A constraint that was accepted can be broken for good. |
| Refuse keys that cross owners. | Reference data at one home is the usual reason for a real copy. |
| Make the change wait for every site, as the cleanup of dropped tables does. | That covers earlier changes. B can still delete after it has reported, and before it adopts this one. |
| Have the parent's owners promise first. | **Chosen.** |

Only the last was built. It is the validation that CHECK has, with a rule that reads no row: once an owner has given its verdict, it refuses
to delete a parent or change its key until it knows the outcome. Only the owners that a row of another may refer to need answer, so a key
within one owner or one home costs nothing more. The price is that such a key cannot be made while one of those owners is away, and that a
transaction cannot both delete parents and add the key, unless all the parents are its own site's. `NOT VALID` still asks nobody.

## One id at two sites

With the owner outside the key, only the sequence keeps ids apart. `ALTER SEQUENCE ... RESTART` at B divided the values anew, and B then
gave the id 1, which A had. PostgreSQL would report the duplicate, and here no site can see it. Another sequence as the default, or
`nextval(...) % 10`, has the same weakness. All are now refused unless the table has `tidemark.accepts_ids`.

## UNIQUE on a new column

UNIQUE skipped its proof for a column of its own statement, since older rows read as NULL there. But a volatile default rewrites the table and
gives every row a value. `ADD COLUMN coin boolean DEFAULT (random() < 0.5) UNIQUE` was accepted on three rows. A rewritten table is now checked as a new one is.

## A home that alters its own table

The replay test failed in 2 of 14 runs. In the one whose record was kept, a migration had copied a column and dropped it, and a row that was inserted
under the older schema, but later in the order, lost its value. The home now holds its table while such a change is undecided. Reading the
workload showed that SET DEFAULT and DROP CONSTRAINT have the same window, so every ALTER at the home does so, unless it only adds columns. The price
is that the table waits if its home is cut off at that moment. Afterwards 56 runs with fresh seeds passed. We did not trace the failure itself, so those runs are the evidence.

## An IF EXISTS that finds nothing

An independent audit cut a site off, made a role elsewhere, and ran `DROP ROLE IF EXISTS` at the cut-off site. It was acknowledged, and the role stayed. The
statement had written nothing, so it had been taken for a read. It now rewrites one entry of the catalog, and so needs a majority like any change. We left
`CREATE ... IF NOT EXISTS` as a read, because applications send it at every start, also at a port that is cut off.
