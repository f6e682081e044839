# A node promised more open files than it had

**Found by** an independent test of the clients, at the limits.

**How it showed.** Under a limit of 1,024, a node with 1,000 tables and 500 idle clients stopped with "Too many open files".

**Cause.** The store took at least one file for each MiB whatever the limit, and the clients at least half of all.

**Fix.** The store takes a quarter at most, and the clients what is left. A node that would have under 32 for them does not start, and names the limit that it needs.

**Siblings.** The store's share had lately been raised, since reads of request ids go to every file. The floor that broke the sum is older.

**Cost.** Under a limit of 1,024 a node takes about 380 clients, not 512. The service's own limit is 131,072.

**Test.** `tests/defects/limits/few_open_files_stop_node_with_many_tables.py`.
