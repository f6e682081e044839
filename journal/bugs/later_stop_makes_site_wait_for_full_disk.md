# After only graceful stops, a site waited for one full disk

**How it showed.** In an attack on [the keeper's fix](replaced_keeper_vouches_for_full_disk.md), on real processes. A follower stops gracefully, and its disk fills. It stays away, or comes back on that disk.
The other two are restarted in turn, and later the whole site is stopped and started. It took no write until the disk had room, in four tries of four. Nothing was lost.

**Cause.** A disk recorded only its node's last graceful stop. The next one overwrote that of the keeper, unless the full disk was just then reporting the keeper's name. The keeper then counted as one that may still run.

**Fix.** A disk records one stopped process for each other member. A stop leaves that record alone if the member has not been heard, names the recorded process, or may do so on a disk that cannot save.
Any process on record has truly stopped, so the choice among them affects only progress.

**Test.** `later_stops_of_the_keepers_node_do_not_make_a_site_wait_for_a_full_disk`, in `consensus/tests/seats.rs`.

**Cost.** Field 9 of the log's recovery state takes the place of field 8, which no release has written. It adds up to 19 bytes to a hello.
