# One flipped bit in a manifest deleted sound table files

**How it showed.** A site's only node stopped and said that nothing was discarded, but the only copy of acknowledged rows had been
deleted.

**Cause.** RocksDB takes a record with too great a length for a torn write, opens an older state, and deletes the files that this
does not name. The store was opened for writing before anything had checked it.

**Fix.** The store is first opened for reading. If it is older than the start of the log, a site's only node stops, and any other
sets it aside whole if it has table files that the manifest does not name. Stores with lower numbers are now deleted only after
that check.

**Test.** `a_manifest_that_passes_for_an_older_one_costs_no_file_that_the_log_cannot_make_again` damages each record in turn.
`tests/defects/disks/manifest_flip_deletes_only_copy.py` does it to a real node.

**Cost.** Each start opens the store twice.
