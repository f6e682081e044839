# A graceful stop vouched for a disk that had since been replaced

**How it showed.** In a group of three that was driven by hand. A machine stalled in its graceful stop and was replaced, and its replacement acknowledged a write with one other member.
The old machine then finished its stop and started again. It voted at once, and elected the third member, which lacked the write. The same happened if it restarted first, and stalled before it heard from the keeper.

**Cause.** The keeper of a final state took each hello as proof that its sender was the member's latest process. [Seats](replaced_machine_still_votes.md) shut out a replaced process
only while it says that it has joined, and a stopping one does not. Nor did a voucher lapse when another process took the seat.

**Fix.** A hello with a final state neither makes its sender the known process nor clears the keeper's doubts about others. A new holder of the seat is such a doubt, and ends any voucher.
A node takes a voucher only from a hello that knows its seat as the node itself does.

**Test.** `a_graceful_stop_vouches_for_nothing_once_another_process_has_taken_the_seat` and `a_voucher_is_void_once_another_process_has_taken_the_seat`, in `consensus/tests/seats.rs`.

**Cost.** A keeper that restarts during the stop keeps no final state, so the node then needs both other members to rejoin. No format or message changes.
