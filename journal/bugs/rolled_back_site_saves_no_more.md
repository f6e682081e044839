# A site on an older copy of its folder saved no more, although it lacked no write

**Who found it.** An independent test of the operator's tools. It is the rest of [a blocked retirement](rolled_back_survivor_blocks_lost_ports_backup.md).

**How it showed.** The site served, and `status` said that its folder "lacks writes which the site has saved". No later position could be restored.

**Cause.** The saver went by log entries, and an idle site makes those too.

**Fix.** It reads the segments after the copying, and begins a new chain if they have no commit. That had been rejected, since a rehearsal's copy of an idle site passes the test too.
Such a copy is now [told by its place](../saved-writes-are-given-up-only-on-request.md#who-may-save). A folder that does lack writes goes on after `tidemark backup --resume`.

**Tests.** `tests/defects/disks/rolled_back_site_saves_no_more.py` and `put_back_folder_saves_over_writes_that_it_lacks.py`.
