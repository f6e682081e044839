# After a restore, the loss of a port put restored ids in doubt

**Who found it.** An independent test of receipts.

**How it showed.** After a restore and `retire --backup`, each restored request that had written a copied table got `55T07`. If the new cluster numbered its sites otherwise, so did those of a healthy port.

**Cause.** An id's record kept the old cluster's numbers for its site and parts, and was judged by the new cluster's losses and receipts.

**Fix.** A restore drops that provenance, unless the site is the heir of the one that it names. The first plan was to judge each id once, as it is loaded.
That cannot work: `retire` loads the ids before the rows are gathered.

**Cost.** By reading: an id that was in doubt at an heir is confirmed in a cluster that is restored from that heir's backup, as it was before.

**Test.** `tests/defects/takeover/restored_ids_are_put_in_doubt.py`.
