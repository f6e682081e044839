# When a cached plan may be used

## A position does not identify a catalog row

A plan remembered the position of each catalog row that it was compiled from, and was valid while those were unchanged. But a leader
runs transactions on rows that it has only proposed. If it is cut off, those are lost, and the next leader may write other contents at
the very same position. The old leader then went on running a function body that had never committed.

We considered emptying the cache when the term changes, and caching only what was compiled from committed rows. Both make the SQL
layer depend on knowing how the protocol can lose a row, and a run that is still under way could refill the cache. A plan now keeps
the rows' contents and compares them. That holds whatever the protocol does, and needs no hash to be free of collisions. The rows were
already read for each use, for the sake of fences, so the cost is one comparison of their bytes.

## An index that is being built

The planner used an index from the moment it was in the catalog, and a scan of all the owner's rows stood in for a part that was not
built. An UPDATE that had sought 20 rows by its key then read 1,500,000, conflicted with every other write, and timed out.

1. Let the stand-in scan only the key range that the statement names. That mends this UPDATE, but not a LIMIT that used to stop early,
   nor a join that was planned as seeks in the index and would scan once for each outer row.
2. Read each part's progress when planning. A statement on its own rows would then wait for other owners' copies.
3. Plan as if the index were not there until every part held at this site looks built, and learn that by `Access::peek`, which is no
   read and never waits.

We chose the third: the statement runs the very plan that it had before. A plan that does without an index peeks at one key for each use, and
is compiled again when that part is built. Correctness does not rest on the peek, because the stand-in remains for a cached plan that runs
at an older position.

With 12 terminals on a busy machine, the UPDATE ran 475 times a second before CREATE INDEX and 395 during the build, with no errors.

The price: one slow owner delays the index for all at the sites that copy it, and a part that has failed keeps it unused there. Rows
without ORDER BY may come in another order once the index is used, so an open block that spans that moment can get `40001`.
