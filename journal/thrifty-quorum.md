# A thrifty quorum

Since this was written, [every entry has become thrifty](inside-a-site.md#each-change), and the spare member waits longer.

**The problem.** Every entry was synced three times, and its commit woke both followers, though two syncs commit it and often only one node has a client in it.
[Entries 2 ms apart](self-clocked-entries.md) would double that. A lazy third member had been [turned down](cost-of-a-transaction.md) because every commit would then depend on two particular disks.

| option | why not |
| --- | --- |
| Send to the third member every 20 ms. | It has a third of the terminals, and must apply their entries at once. |
| Send at once, marked as lazy. | It is then woken twice for an entry, and the messages need a new field. |
| Let the leader's be the lazy disk. | Its sync is the one that costs no message. |
| **Send the entry together with its commit.** | Chosen (`consensus/src/thrift.rs`). One wake-up, and none if that member has no client in it. |

The follower needs no flag: a write of entries that it knows to be committed can wait, 16 to 24 ms (`consensus/src/lazy_write.rs`). To Raft all of this is a slow network and a slow disk, so no
argument for safety changes. A member could [already](slow-disks.md) apply ahead of its own log. An acknowledged write is now on two disks, and not three, for about 30 ms.

It is on only while clients overlap. At a quiet site every member still gets everything at once, so a program that writes at one node and then reads at another fares as before.

## One slow disk

An entry that is not committed within 2 ms goes to the spare member too. If that outruns the partner, they change places. If the leader's own disk is outrun in most commits, nobody is spared until that ends.
Going back to three for a fixed time after each such hedge was rejected unbuilt: on a shared disk hedges are common, and the site would never be thrifty.

The scripts in `promises/busy_site.rs` make each disk in turn 100 ms slower under load. The median must stay within 1 ms of a site that is not thrifty, and the worst write within 3.
On real nodes that was not measured. Where a commit always takes over 2 ms, as between distant zones, every entry is hedged and no sync is saved.

**Failover.** The member that stands first may be the spare, whose log is behind, and the other would leave it 25 ms. So a member that is asked for a pre-vote by one with a worse log stands at once.

## The gain by itself

On dense, while the host was short of CPU, the log threads' switches fell from 1.89 to 1.61 a transaction and their time from 69 to 60 µs, and the core threads' switches from 2.13 to 1.93. CPU in all did not move
(663 and 676 µs). A third fewer syncs is the most that it could give. Small ports seldom overlap, and slow commits are hedged. Hedging after 3 ms gave 1.76 switches against 1.85, and no better p99.

## What failed

At first the consensus crate kept a lazy write to itself. The simulator then reported a node that had applied an entry of an old term. It had not: the checker reads what a node applies from the writes that it has
given out, and the new entry was not among them. Teaching the checker to skip those would have left them unchecked. So every write is given out at once, with word that it can wait, and the driver holds it. That was also less code.
