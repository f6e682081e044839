# Gathering a lost port's rows without emptying a copy

**The problem.** A gathering emptied every copy that was behind the furthest, and filled it again. That
[lost rows](bugs/second_loss_amid_gathering_empties_copy.md) if the furthest copy's port died meanwhile. And a copy that lacked one
update cost a fill of all its rows, at 30,000 a second, while nobody could use them.

## The options

Only the last two were built.

| option | verdict |
| --- | --- |
| Merge the fill into the old copy by position | The source may have forgotten a deletion that the other never had. And a port that has gone back to an old disk leaves copies that are not prefixes of each other. |
| Merge, and remove the rows that the fill did not bring, range by range | Nothing is lost, but a second loss leaves the low keys from one moment and the high ones from another. Each removal is also a range deletion, which makes the store write back its whole cache. |
| Bring a copy forward from the change feed, which holders keep anyway | It costs nothing and survives a restart, but indexes have no feed, and the core cannot work out their entries. |
| Keep each writer's stream on every holder's disk | One more write for each update at each holder. |
| **Keep its last 2 s in memory** (`site/tails.rs`) | The updates are moved out of the applied entry and not copied. The seconds are the writer's, so they stand still once it is lost. |
| **Otherwise, shelve the new copy beside the old** (`site/shelf.rs`) | It needs no assumption about the old copy. It writes every row twice. |

## Bringing a copy forward

The source sends the updates after the holder's end, in the stream's order. So at every moment the copy is a longer prefix, and its change feed grows with it.
That needs two clean ends of one history, and no change of placement, reseed, large update or change of the schema in between. A restart of the source's leader forgets the tail too.

Two traps were found on paper. Another member of a group may have deleted a row whose insert the holder has missed, so a site now keeps its deletions from the removal on,
and not only from the gathering. And a new leader of the source sends the updates again, which the feed would have counted twice.

## Replacing one

The entry with the last chunk removes the old rows. The site then has no whole copy among its rows for a while, but it has one on its own disks, and it takes no step
of any change until that is unpacked. A second removal therefore waits for it.

After an interrupted gathering, a survivor may have more than its stream's end says. Two with the same end can then differ. So the next removal notes those rows (`Loss::spread`):
the survivors that are known to have the furthest copy keep it, or else one copy is chosen, and all others are replaced. Rows that the first gathering found incomplete stay so,
although the survivor that had more is gone. Before, they could pass for whole beside a table that had been filled from that survivor.

## An ordinary reseed

It has no such window. It merges the writer's versions into the copy and removes nothing, the writer keeps its deletions for that, and readers keep the snapshot from
before. If the writer is lost in the middle, the holder's end is not clean, so those rows never count as whole. An ordinary fill does empty first, but only a copy that nobody has read.

## Checks

`promises/gatherings.rs` loses the source before, amid and just after its rows, with and without a new leader at the holder. Three planted mistakes are caught:
emptying first, taking a step with half a copy, and leaving out a missed update.

## A takeover at any size

Five ports of one node, 150 ms apart but for A and its standby B at 30 ms, each the standby of the one before. A was killed under the freight mix at 2,000 a second, and retired at once.
Each figure is one run on a crowded machine. The first row is a release build, and the others are development builds.

| | records | the stage `fill` | `retire --lost` |
| --- | --- | --- | --- |
| `7c3033ae` | 1,000,000 | 9.5 s | 20.5 s |
| copies are brought forward | 200,000 | 2.4 s | 14.8 s |
| and the three changes below | 200,000 | 0.5 s | 8.7 s |
| the same | 1,000,000 | 0.5 s | 8.9 s |

I had taken the copies that were behind for the whole cost. But **the heir's own standby** was filled in the gathering too, with every inherited row. Those copies are now
left out of the placement (`PlacementSpec::deferred`) until a last change, which the command begins and does not wait for. Meanwhile `await_standby` gives `40003` for them.

**An acceptance that changes nothing** took 4.5 s of the 14.8. It now has one step, and takes 0.9 s. One that brings the heir copies, or opens incomplete rows, still has six, so such a takeover
may pass 10 s. The command also still listens for the lost port for 3 s.

**The driver gets its ballot while the sites get ready.** An `apply` that moves a group among five sites 150 ms apart went from 3.7, 3.7 and 4.0 s to 2.8, 2.9 and 2.9 s.
The table and those figures are of a build that did so at every stage. That failed two scripts, and both showed a real cost. At `fence`, the ballot is the last chance to
notice that a site has died before the switch. At `switch`, it kept another site's change of the schema back. So those two stages go without, which costs each change two round trips again.

### Its fixed waits

Those five ports hid a cost: with the freight files the heir always gets some copy, so the acceptance has all six stages. Here CNSHA was killed among 14 ports of one node, with a million records
and 1,000 transactions a second, and retired to its standby. Each figure is one run, on a machine with 32 cores and a load of about 100. The first row is a release build, and the others are development builds.

| `retire --lost`, 3 s after the loss | dense | cluster |
| --- | --- | --- |
| `d253b174` | 12.5 s | |
| the silence that the leaders have seen counts, and the stocking follows unasked | 10.2 s | 8.5 s |
| the acceptance follows unasked too | 8.3 s | 7.3 s |
| the same, at the instant of the loss | 10.2 s | |

- **The watch.** The command listened for 3.4 s, however long the port had been away. Leaders now report for how long they have had no ping, and 3 s of that will do.
  The command still takes 1 s, and the full 3 s if any of the port's nodes answers it. Otherwise a port that had just been started or healed would be given up, where it used to hand over.
  A shorter silence was rejected: no operator is there within 3 s.
- **The hand-offs.** Between two changes the sites decided an end, the command saw that, asked again, and the site got a new ballot. The driver [now goes on by itself](bugs/cut_short_retire_leaves_standby_unfilled.md).
- **What is left** is 14 steps of 0.4 s, each of which waits for every site. Making one change of the gathering and the acceptance would save six. It was not tried:
  a change that both replaces copies and adds edges needs its own argument.

## Not built

- **No `--accept` for rows that never existed.** With a standby every table has a copy, even an empty one, so none is asked for. Without one, the writer must tell its holders which tables it has written,
  in the record of the first write. A survivor can believe that list only if it was sent every later one, which a reseed or a change of placement breaks.
- **A site as its own heir.** Nothing was tried.
- **Not measured:** what keeping the last updates costs a busy node, in time and in the log entries that they keep in memory.
