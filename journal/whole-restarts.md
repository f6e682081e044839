# A site that restarts as a whole takes no writes until it has heard

## The problem

A restarted site asked the others, but gave up on one that was silent for a second. So at `9dc97aed` it sold a slot twice in three ways: on old disks while its holder was
away, after it had been retired and the secrets rotated, and after it had been retired while it reached nobody. We had called this inherent, since a port that is cut off must sell.
That was a wrong guess. The promise matters for a port that has *kept running*, and such a port has proof that a restarted one lacks: its memory.

## The choice

Each process starts without **clearance** (`core/src/node/clearance.rs`), and refuses every request for the leader. It gets clearance from any member that has it, from its leader's canvass, or from an operator.
Nothing is stored. Members that lack it say so in an optional field, so a cleared site sends no extra byte, a booking pays for one test of an `Option`, and no new format is needed. A node of the last release counts as cleared.

| whom it must hear | why not, or why |
| --- | --- |
| Any one site | One that holds nothing of it cannot see that it has gone back. |
| Any one holder | Another may be alone in having the last sale. |
| The holders of the rows being written | The stream is one. A write to other rows forks it, and is lost when the site is stopped. |
| Every site | Sound, but with 100 ports one is always away, and every power failure would need an operator. |
| **Every holder, and more than half of the sites** | Holders show old disks. At least half take part in a retirement, so the majority has one of those. Any site shows a later placement, whose holders are then asked too. |

A leader that has lost its majority goes on answering for a while. Its answer counts only if it had one after the canvass began.

| where clearance is kept | why not, or why |
| --- | --- |
| In the log, or a file | It goes back with the disks. So does the mark of a graceful stop. |
| In a flag of the node | It stays in the start script, as [`--lost-member` did](bugs/forgotten_lost_member_loses_write.md). |
| By withholding admission | The least code, but it stops reads too, and `retire --lost` of the very site that is awaited. |
| **In the members' memory** | It outlasts failovers and rolling restarts, and nothing else. |

The operator's machine may be beyond the cut, so SIGUSR2 does what `tidemark resume` does.

## The cost

A port that loses all power while it is cut off, or while one of its holders is down, needs one command. For a site of one node that is any restart. With all in reach, it serves up to one ping later than before.
Reads are not held, so on old disks they lack the later writes. A cluster of one site has nobody to ask.

One node that kept running clears its site, even if it was out of touch while the other two sold and then both went back. It cannot tell that from their having been down, and to doubt it
would stop a cut-off port after every crash of two nodes. That stays under the limit for a majority of disks that leave no trace.

## Tests

`simulator/tests/promises/whole_restarts.rs`, and the scripts `cut_off_site_on_old_disks_sells_again`, `retired_port_sells_after_rotation` and `retired_port_keeps_advisory_lock`. Each script fails on `9dc97aed`.
