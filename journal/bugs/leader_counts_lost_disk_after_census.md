# A leader counted a lost disk after a census had passed it over

**How it showed.** In a group of five that was driven by hand. A member acknowledged an entry and lost its disk. It and two other restarted members got a follower's report, which lacked the entry.
The leader, which could not hear those three, then committed the entry with that follower and the old acknowledgement, and lost its own disk. The three went on without the entry.

**Cause.** A leader forgot a member's acknowledgements only when it heard from the next process itself. A census's reports are not made at one moment. A group of three is safe from this,
since it takes two lost disks.

**Fix.** A member that has reported to a newcomer knows of its claim to the seat, and every message carries the seats. Whoever learns so of a new holder now forgets the earlier one's acknowledgements,
before it handles the message. In a group of more than three, a candidate gives up its election, if it has that process's vote ([see also](candidate_counts_vote_of_lost_disk.md)).

**Test.** `a_leader_does_not_count_a_lost_disk_once_a_follower_has_reported_to_its_successor`, in `consensus/tests/seats.rs`. Beside it,
`a_candidate_does_not_count_a_lost_disks_vote_once_a_voter_has_reported_to_its_successor` finds two leaders in one term without the fix.

**Cost.** Rarely, one more election timeout in a site of more than three. No format or message changes.
