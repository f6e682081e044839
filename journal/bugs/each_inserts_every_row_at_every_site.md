# Each inserts every row at every site

**Found by** an independent test of the tools.

**How it showed.** `tidemark each "INSERT ... SELECT"` stores each source row once for every site if the owner column is left to its default.

**Cause.** The owner's default is the local site, so each site kept every row.

**Fix.** An INSERT that reads owners' rows and leaves the owner to its default gets `0A000` at every site.

**Cost.** A constant default is refused too. This missed an owner that is written out as `tidemark.local_site()`, and [a wider check](each_calls_function_for_other_sites_rows.md) replaced it.

**Test.** `tests/defects/tools/each_inserts_every_row_at_every_site.py`.
