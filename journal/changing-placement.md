# Changing the placement while bookings run

**Problem.** A new copy, a lane that closes a cycle, a new port and a group's new member all took a backup and a restore. Each
changes which rule a holder reads by, and a holder and its writer must never disagree about that.

**Options.**

- *Every site switches at one agreed tick.* Agreeing is a two-phase commit. A site that has promised and is then cut off must hold
  its clock below the tick, which freezes all its writes.
- *Decide it as a schema change, by a majority.* A majority cannot speak for a writer that is away.
- *Fill new copies by reseeding.* A reseed replaces the stream, so the holder's other copies of that writer would stall for the whole fill.
- *Stages that are safe beside their neighbours.* Chosen. A site that is away stops the change, and nothing else. One mechanism
  serves copies, orders, ports, groups, settings and addresses, since each stage is computed from the two placements alone.

Ranks are never reused, so an old position still names its committer. Each new table gets a layout of its own, since a key begins with
its layout and could otherwise not be given copies later. The logs are the only record of a change: `apply` begins it before it
writes any file, and so can be killed anywhere.

**What the simulator found.** The first 1,500 seeds found nine bugs. Sweeps of tens of thousands then failed once in 500 seeds, three of these
with wrong answers:

- A holder that had granted a late start read up to it, though it now went by marks. The writer gave the move up, stopped asking for
  fences at Settled, and wrote below that start. A marked holder now takes no licence from its own grant.
- A fill sends a row's newest version first. The holder kept deletions only from its next collection on, which came after a short fill. It
  collected a deletion, and the older version brought the row back. Adopting a step now stops that at once, in the store too.
- The others left garbage: a late fence that had been handed on, prepared rows at a site that joined twice, and rows of a dropped copy
  that were in a large update, or that only a follower still had.

I had taken 1,000 clean seeds for enough. They were not.

**The model** (`model/src/change.rs`) has one writer and one holder, whose edge changes from any kind to any other. It finds all seven planted
mistakes. The simulator finds six of its own seven, but no seed caught settling too early within eight minutes, so only the model guards that.

**Under load** (`workloads/freight/reshape.sh`; single runs of a development build, with all 45 nodes on 8 cores, at 3,000 transactions a second and
600,000 rows). From the acyclic placement, a lane that closed a cycle took 2.7 s and a fifteenth port about 4 s. No booking was refused, and the
history recorded beside the load had no anomaly.

| lanes | bookings' p99 over the minute | in the worst second |
| --- | --- | --- |
| `auto` | 169 ms | 1,430 ms, in the 4 s after the switch until the sites had chosen two lanes |
| `on` from the start | 135 ms | no such rise at the switch |

`verify --reshape` ran all 19 kinds of fault beside 29 changes, with no anomaly. None of this has been run at the peak of 25,000 a second.

**Left.** A site's number of nodes cannot change, since Raft's membership is fixed. A reseed that ends between a holder's last report and
its switch can leave a new copy with no snapshot, and reads of it then wait for the stream.
