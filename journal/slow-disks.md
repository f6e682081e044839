# One slow disk should not slow fourteen ports

**The problem.** [Tides](tides.md) tie the sites together: a leader that is late makes every site on its cycles late. So the p99 of the whole
network is set by the worst of 14 leaders' stalls. Reading the code for what can stall one, I found that raft-rs hands over a committed entry
only once this node has synced it too. A leader thus waited for its own disk even when both followers had the entry. And one whose disk hung
for good went on sending heartbeats, so nothing replaced it.

## Options

- **Hand over whenever the leader's disk is slow.** It does nothing for a stall shorter than an election, which is most of them.
- **Apply what a majority has synced, whoever they are.** Later, unreleased versions of raft-rs allow it for leaders. Here it is a dozen lines
  (`hand_out` in `consensus/ready.rs`), and serves followers too, who answer their own terminals.

The second was built, with the first as a backstop: a leader hands over if its disk has finished nothing for 0.8 s while the others have,
and after 2 s any node treats itself as cut off, and refuses its terminals' writes.
A node goes at most 4 MiB ahead of its own log. It still acknowledges to Raft only what it has synced, so a write is on a majority's disks before
any client or site hears of it, as before. What is new is that a store can be ahead of its own log after a power cut. A restart already had to
bear that, since the simulator restores the two from backups of different ages.

## Measured

One site of three nodes with TLS, at 2,000 transactions a second. The leader had a virtual machine to itself, whose disk was then capped at 200
operations a second. The old and the new build ran side by side on the same machines, and shared the cap.

| booking p99, ms | before | after |
| --- | --- | --- |
| no cap | 8.7 | 8.8 |
| the leader's disk capped, three runs | 101, 129, 151 | **9.2, 9.7, 9.3** |

In the simulator, five writes in a row past a leader whose syncs take 300 ms more took 2.9 s before, and now must take under 0.3 s.

## The simulator objected

Three of the thousand seeds failed with "applied an entry of term 1 where another applied one of term 2", which looked like the worst kind of
bug. But the checker did not see what a node applied. It inferred that from the node's *synced* log, where an old leader's entry was still
waiting to be overwritten. It now lays the unsynced writes over that log first. The cheap way out, not to run ahead in just that case, would have
passed too, and left every entry that was applied early unchecked. The check that a majority has synced whatever is applied was not touched. After that, 40,000 new seeds passed.
Someone else then ran both checkers side by side: the new one saw every applied entry, and the old one had been skipping many.
