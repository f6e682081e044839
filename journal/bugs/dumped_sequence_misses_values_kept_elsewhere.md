# A dumped sequence misses values that are kept elsewhere

**Found by** a review of [an earlier fix](dumped_sequence_is_behind_dumped_ids.md).

**How it showed.** B drew an invoice number into a plain column, and a dump at A set the sequence to its start.

**Cause.** A site knows only its own counter, and guesses the others' from the rows.

**Fix.** None yet. Reading more columns was tried, and [moved sequences by unrelated numbers](dump_moves_sequence_by_values_it_never_gave.md). An
exact answer needs the sites to tell their counters, which changes the protocol.

**Cost.** None.

**Test.** `tests/defects/tools/dumped_sequence_misses_values_kept_elsewhere.py`, which is expected to fail.
