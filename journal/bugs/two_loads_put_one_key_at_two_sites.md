# Two loads at once put one key at two sites

**Found by** an independent test of loads.

**How it showed.** Each looked for its ids at the other owners, found none, and sent them.

**Cause.** Nothing kept a second load out between the look and the sending.

**Fix.** A load that gives ids holds an advisory lock for the table, from before it looks until it ends. The second then finds the first one's ids, and sends nothing.

**Siblings.** The lock goes with its connection, as when its node dies. Two loads can then still overlap, and the look at the end says so. COPY, INSERT and `import` take no turn: who gives ids by those vouches for them.

**Cost.** Such loads into one table no longer run side by side.

**Test.** `tests/defects/recovery/two_loads_put_one_key_at_two_sites.py`.
