# A process that was replaced during its site's founding came back as a voter with an empty log

**How it showed.** In a group of three that was driven by hand. A process stood still just after the first census and was replaced. When it came back, two of its hellos reached the leader before
any other message reached it. It got the seat back, and elected a member that lacked a write.

**Cause.** The hellos of a [replaced process](replaced_machine_still_votes.md) were refused only if they named the group, and this one had yet to learn the group's id.

**Fix.** A leader gives no seat to a process that has joined and is behind on that seat. Its next message then ends that process, which starts again as a newcomer.

**Test.** `a_process_that_was_replaced_during_the_founding_is_not_given_the_seat_back`, in `consensus/tests/seats.rs`.

**Cost.** None.
