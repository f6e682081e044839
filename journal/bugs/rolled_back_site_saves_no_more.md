# A site on an older copy of its folder saves no more, although it lacks no write (open)

**Who found it.** An independent test of the operator's tools. It is the rest of [a blocked retirement](rolled_back_survivor_blocks_lost_ports_backup.md).

**How it shows.** The site serves, and `status` says that its folder "lacks writes which the site has saved". No later position can be restored until `[backup]` has another place.

**Cause.** `Origin::may_replace` goes by log entries, and an idle site makes those too.

**Why it is open.** The saver could read the later segments, and begin a new chain if they have no commit. But a rehearsal's copy of any idle site passes that test too, and would take the backup over whenever
the real node restarts. So that was not built.

**Test.** `tests/defects/disks/rolled_back_site_saves_no_more.py`, which is expected to fail.
