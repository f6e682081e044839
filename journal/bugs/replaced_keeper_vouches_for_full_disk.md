# A replaced machine vouched for a node whose disk was full meanwhile

It lost acknowledged writes, and needed two of a site's three nodes to be at fault at once.

**How it showed.** While [a wider bug](claim_to_seat_is_forgotten.md) was fixed, and then on real processes. A follower stops gracefully, and the leader keeps its final state. The leader's machine freezes, and is replaced.
The follower runs meanwhile on a disk that takes no write, and the new machine and the third node acknowledge a write. The follower restarts, and the old machine returns and reaches it alone.
It vouches for the follower's disk, and the two are a majority that lacks the write.

**Cause.** The follower's disk could not record the replacement. To both of them, all looks as if a node had been restarted beside a dead one, which is promised to work.

**Fix.** A graceful stop now writes the name of its keeper's process to the disk, and only that process can vouch for it. The name goes once the keeper has vouched, or the log has grown.
A member reports the name, and a later process in the keeper's place does not join by a census while that member's disk cannot save its claim.
A stop also records which process stopped. So the successor of a keeper that stopped gracefully does not wait, and a whole site can be stopped and started beside a full disk.
That part needed two more fixes: [one for safety](stopped_keeper_still_vouches.md), and [one for progress](later_stop_makes_site_wait_for_full_disk.md).

**Test.** `a_keeper_that_has_been_replaced_makes_no_majority_with_a_disk_that_could_save_nothing` and `a_full_disk_holds_up_a_census_only_while_its_keeper_may_still_run`, in `consensus/tests/seats.rs`.
`tests/defects/disks/replaced_keeper_vouches_for_full_disk.py` shows it on real processes. Without the fix it failed 4 times of 4.

**Cost.**

- A site of three waits if a node stops gracefully, its disk then fills or hangs, and its keeper crashes, is replaced or stops without recording that, before the node has synced a new entry or been vouched for and saved that.
  The keeper's successor says which disk it waits for. The site goes on once that takes a write, or its node starts empty. A disk that is only full [no longer holds it up](one_full_disk_stops_site.md).
- Nobody vouches for a node that was stopped on a full or hung disk, by an earlier release, or a second time before its log has grown or its keeper has vouched. It needs both other nodes, as after a crash.
  So do not upgrade a site of three beside a dead node.
- One more sync at a graceful stop, and one after the next start.
- The log's recovery state, which hellos also carry, has two new optional fields. Earlier folders start as before. The fix holds once the whole site has been upgraded.
