# A slot goes by the catalog as it was

**The problem.** A slot decoded old changes by the present catalog wherever it had no record of the past. That sent ranks for labels, left out dropped columns, and lost a remade publication's changes.
We had assumed that a later definition can stand for an earlier one, since it can read the rows. It reads them, but says something else.

## The past

| option | verdict |
| --- | --- |
| `55T04` at every hole | Every ordinary migration would end every consumer that is behind. |
| Keep old versions of the catalog for slots | The store forgets by time, for all keys alike, and a node that catches up gets none. |
| Compare all tables before and after each statement | Quadratic for a restore of thousands of tables. |
| **Note the old entry where a table or a type is written** | Chosen (`catalog/past.rs`). One entry for each object and transaction, and only if its rows read otherwise. The last 1,024 are kept. |

A type is noted by itself, not with each table that uses it. The decoder fills a table's types in as of each position.
No site knows the others' slots, so the notes are made in every cluster. They are under new keys, which format 12's release never reads, so they need no format.
What that release alters leaves no note, and is sent as before.

## Rewrites

The new storage's feed has every row as an insert. Sending nothing, as PostgreSQL does, would leave the consumers that relied on getting the new values with old ones, in silence.
A `TRUNCATE` stops a subscriber that has a foreign key. So the rewrite notes what it did (`catalog/renewal.rs`), and the rows go as updates where that is true.

- Whether keys have changed is measured, by a sum of digests over both storages, and only if a key's column is touched. No rule on types covers `'007'` becoming `7`.
- Writes before the rewrite are in the old storage's feed, and are now sent from there. Later ones cannot be told from the copies, so only their kinds are noted.
  Listing their keys would have put an unbounded value in the catalog. A later delete is made in the old storage too, unless the stored keys have changed. Only then does it need a `TRUNCATE`.

## A delete and an insert of one key

Only the write set knows that an update was such a pair, so format 13 has `Operation::Replace`. A transaction pays one more lookup for each write after its first delete.
Sending every update as a pair would have published updates that the publication leaves out.
