# Request ids took a round trip for every 2,048

**Found by** an independent test of the operator's jobs on large tables, by reading.

**How it showed.** A day of ids at 1,000 writes a second is 42,000 round trips, in `backup`, in `restore` and twice in `retire`, and the ports took turns.

**Fix.** One call of `tidemark.request_ids` gives 4 MiB, or about 40,000. A restore sends to all ports at once, with up to 16 batches on their way to each. A port's files still go one after another, since the first use of an id wins.

**Siblings.**

- `retire` mended a torn copy 1,024 rows a statement, port by port. From format 13 a statement takes 32 such steps, and all ports go at once.
- `retire` and `restore --table` read every site's base twice, the first time only for the catalog. Now that reading stops after the catalog, and the second stops after the receipts in a base that has no wanted owner.
  The lost port's own base is still read and unpacked, also for a standby that has all its rows.

**Cost.** Up to 16 connections to each port while ids are restored.

**Test.** `tests/defects/limits/request_ids_take_a_round_trip_for_each_page.py`.
