# A replaced machine that came back was counted beside its replacement

**How it showed.** The old machine helped to acknowledge a write while the new one was paused. The new one then helped to elect a
node that lacked the write.

**Cause.** The restart rule took an incarnation to be dead once a later one was heard. So members went back to an earlier process
that was still a voter, and knew nothing of what the later one had acknowledged.

**Fix.** A leader gives a member's *seat* to an incarnation before it proposes to admit it. The table of seats travels with every
message and is saved with the log. A process that has joined and is behind on its own seat is not heard, and ends when it learns
of that: it restarts as a newcomer, or stops if the other is running. `consensus/src/seats.rs` has the argument. A generation in
the cluster file was the alternative, but it misses a host name that is pointed at a new machine. A census has no
leader, and [needed a step of its own](census_admits_second_machine.md).

**Test.** `a_process_whose_place_was_taken_while_it_was_paused_makes_no_majority`, for every member of three and of five, and
`tests/defects/disks/replaced_machine_still_votes.py`.

**Cost.** About 20 bytes for each member, in every message within a site and every frame of the log. The process that was admitted
last wins, so an old machine that returns can stop its replacement until an operator stops it for good.
Very rarely, a late message that names a dead predecessor can make a process restart without need.
