# A dumped sequence misses values that are kept elsewhere

**Found by** a review of [an earlier fix](dumped_sequence_is_behind_dumped_ids.md).

**How it showed.** B drew an invoice number into a plain column, and a dump at A set the sequence to its start.

**Cause.** A site knows only its own counter, and guesses the others' from the rows.

**Fix.** From format 11 on, each site tells the others in a note how far it may have drawn. The reservation that passes the last note writes the next, so the note
travels ahead of the rows. It names a value an eighth further on, which makes about 100 notes for a million values. Unlike other notes, it waits for no
site and makes no run start again. A counter that has moved otherwise, as by `setval` or before the upgrade, is told of within about a second.

Reading more columns was tried, and [moved sequences by unrelated numbers](dump_moves_sequence_by_values_it_never_gave.md). One note for each block would
put every sequence at the end of a block, and use a small one up.

**Cost.** A dump can skip an eighth as many values as another site has drawn. Every node keeps a note for each site and sequence that has been drawn from, also
after a DROP. The rows are still read, for format 10 and for a port that was lost.

**Test.** `tests/defects/tools/dumped_sequence_misses_values_kept_elsewhere.py` and `tests/defects/tools/dumped_sequence_misses_values_in_no_row.py`.
