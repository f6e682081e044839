# A node stopped for good because of a seat that its dead predecessor held

**How it showed.** In about one of 12,000 seeds, such as `--sql --reshape` 83031490 at 6fd4f47, a node on a sound disk stopped with "another
process has been admitted to the site as this node". There was no other process. Its site had restarted several times within 100 ms.

**Cause.** The node joined through a census before another member had heard of it, and that member then gave the
[seat](replaced_machine_still_votes.md) to the node's previous incarnation. That had died so recently that it still counted as within
reach, so the node took it for a running rival.

**Fix.** A census now [waits until every member knows the newcomer](census_admits_second_machine.md). And a process believes that a rival is running
only on word that was sent when the process itself had run for twice as long as a dead one counts as within reach. Before that it restarts instead.

**Test.** `a_process_stops_for_good_only_if_its_rival_has_run_since_it_started`. The seed no longer gives the same run.

**Cost.** Two machines that start as one node within about a second may go on taking the seat from each other, until an operator stops one.
Only one counts at a time.
