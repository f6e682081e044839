# A `setval` can leave a site with no values (open)

**How it shows.** Site A makes an `integer` sequence, B draws 1073741826, and A runs `setval` to that, as Django does with `max(id)` after it loads rows. It succeeds.
From then on `nextval` at A gets `2200H`, "reached maximum value", where PostgreSQL gives the next value (P92). A `bigint` sequence takes two such rounds,
and `setval` to 8e15 leaves both sites with nothing. No value is given twice. `tests/promises/draws.py` met it after a handover.

**Cause.** A `setval` outside the site's first block lifts every site above that value, and blocks never change hands (`crates/sql/src/catalog/sequence.rs`).
A site whose blocks all lie below the value has nothing left.

**What was tried.** No fix yet. A `setval` that would leave a site with nothing could be refused. Dividing the rest anew would have to know how far each site has drawn.

**Test.** `tests/defects/sql/setval_leaves_site_without_values.py`, which is expected to fail.
