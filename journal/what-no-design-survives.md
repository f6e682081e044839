# Two limits that have no fix

## A site of three stops with one node dead and another restarted

Nodes 1, 2 and 3 hold the same log. Take two histories.

1. Node 3 dies. Node 2 crashes, and starts again on its own disk.
2. Node 1 is cut off for a moment, in which nodes 2 and 3 commit a write and acknowledge it. Node 3 dies. Node 2 crashes, and starts again on an image of its disk from before that write.

Let node 1 be cut off for that moment in the first history too. Then nodes 1 and 2 have the same disks, memory and messages in both. If they go on in the first they go on in the second, without an acknowledged write,
although only one disk of three was at fault. So a store that survives an old disk must wait here, for node 3 or for the operator's word (`--lost-member`).

A graceful stop escapes this, because node 1 was told where node 2's log ended. A counter in hardware that cannot go back would too, but an image of a whole virtual machine takes that back as well.

## A lost port's unsent writes are gone

A port that is cut off must go on selling (P46). Take one history in which it sells a slot after the cut, and one in which it does not. Then it is destroyed. No message has left it, so the survivors and
the backup are the same in both, and nothing can bring the sale back or even show that there was one. `tidemark.await_standby` gives up the selling instead, for the writes that ask for it.

A transaction whose tables have copies at different sites can be cut in the same way, with the booking kept and the slot free. Taking the booking back would undo what a survivor has read and perhaps sold against.
So such rows are closed to writers until the operator has accepted them.
