# `load` put one key at two sites

**Found by** a reading of the manual's caveats.

**How it showed.** With the owner outside the key, a file gave id 7 to two ports, or gave one port an id that another had drawn. The load succeeded.

**Cause.** Each site knows only its own keys, and the sequence moved only at the end.

**Fix.** `load` first reads and sorts the file's ids, moves the sequence, and then looks for them at the other owners. It looks again at the end.

**Cost.** The file is read twice, a pipe is copied to a temporary file, the ids are kept in memory, and a table with `uuid` keys now needs every site
too. Two loads at once, or a transaction that drew its id before the load and commits during it, can still make twins. The second look reports those,
and removes nothing.

**Test.** `tests/defects/tools/load_puts_one_key_at_two_sites.py`.
