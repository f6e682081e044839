# A process voted on an admission from before another had held its seat

**How it showed.** In one of 31,200 random runs of a group with two machines for one member, a process led with a log that lacked committed entries.
It had missed its admission and stood still. Another process had then held the seat, and acknowledged entries. The first came back through a census,
found its own old admission in the log, and voted from there on.

**Cause.** An admission vouches for what the member had acknowledged before it was proposed. [Seats](replaced_machine_still_votes.md) let a member acknowledge more afterwards,
through another process. The old entry could also come from the leader, which remembers it, or in a late message.

**Fix.** A leader admits only with an entry that follows the last change of the seat, and otherwise proposes a new one. A process that has yet to join takes an admission only for
the seat as it knows it. One that joined by a census needs that census's best log, whichever admission it meets.

**Test.** In `consensus/tests/seats.rs`, one for each way: `a_process_does_not_vote_on_finding_such_an_admission_in_the_log`,
`a_leader_does_not_repeat_an_admission_from_before_the_seat_changed_hands` and `a_process_that_has_claimed_its_seat_ignores_such_an_admission_that_comes_late`.
The new proposal: `an_admission_from_before_the_seat_changed_hands_is_proposed_again_once`, in `core/src/leader/mod.rs`.

**Cost.** One more entry before a node serves, if its claim crosses its admission. No format or message changes.
