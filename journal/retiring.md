# Retiring a port, alive or lost

**The problem.** A destroyed port could not be removed. Its fences stayed for ever, every writer that read its rows was refused, and a backup
needed it. Even a port that was alive could leave only by a backup and a restore of the whole cluster.

## A live port: two ordinary changes

[Changes of placement](changing-placement.md) could already move a group from one set of writers to another. A port's own rows are a
group of one, so a handover is that change, with the heir as the new member.

We considered dropping the port from the list of sites in the same change. Then the port's own nodes would have to adopt a placement that does
not contain them, and every part of the core asks the placement about its own site. So the port first becomes *idle*, and a second change
removes it. That one has a single step and needs no answer from the port, so it also serves for a lost one.

Our first idle port simply stopped publishing views, as a joining port does. Of the first 104 seeds, 6 failed because its readers waited on
the last view, and 2 because it answered a write ahead of that view. It now keeps running, and refuses each statement with the heir's name.

## A lost port: which copy to keep

Each survivor has some prefix of the port's stream, cut down to the tables that it holds. Any of them may have read to the end of its prefix.

| option | why not, or why |
| --- | --- |
| Cut back to the shortest prefix | It takes back what a survivor has read, and perhaps sold against. |
| Let the furthest survivor pass the stream on | Only a writer keeps its stream. Keeping it at every holder would cost every booking. |
| Merge all copies by position | A holder collects a deletion after a few seconds. A copy that is behind would bring the row back. |
| **Empty the copies that are behind, and fill them from the furthest** | Chosen. It is the existing fill with another source. A copy that is level with the furthest is left alone. |

Only the last was built; the others were rejected on paper. Its price is that a copy which is one record behind is filled whole. [That was changed later](gathering.md).

Emptying a copy is safe only if nobody writes it meanwhile, and a lost port may have been one member of a group. So the removal **seals**
everything that the port could write, and the next change waits, as any does, until the other members' streams have been confirmed. The
furthest copy then has everybody's writes. Sealing also fixes how far the stream got, so the command can read those numbers at leisure. It
puts them in the next plan, and each survivor checks its own before anything is emptied.

A table is *whole* if its best copy reached the highest record that any survivor has. That is cautious: the records that it lacks may hold
nothing for it. But a survivor cannot know that, and the cost of the caution is one `--accept`.

## The majority that decides the schema

Each change of the schema names the sites that decide the next. If one of two sites is lost, there would never be a next. So a removed site
stops counting at once. Sites learn of the removal at different times, but any majority of n sites meets any majority of n - 1 of them.
That fails for two removals, so the command commits a change of the schema after each, and the core falls back to the full list if it has not.

## What the simulator found

A "lost" site is cut off for good and goes on selling, and in some seeds it is not even cut off. The checker keeps one of its writes exactly
if some survivor's store was given that version or a later one of the key, and replays the survivors' transactions on that.

- **A deadlock, in 10 of about 1,300 seeds.** A site adopted no step while its own change of the schema was undecided, and with two sites that change
  needed the lost one's vote. A removal now goes ahead regardless.
- **A removal that was asked for twice** became a change from the sealed placement to itself, which a site that had missed the first could not follow. One seed.
- **Two wrong checkers.** The first kept a lost site's writes up to the last that had arrived in each lane. But a reseed leaves out versions that
  later ones hide, so it expected too few. Patching that for inserts still missed deletions. Going by key removed both cases.

After that, 5,000 seeds of `simulate --retire` passed. In the first 2,000, 619 sites handed over and 1,381 were lost. Four planted mistakes are
each caught within 30 seeds: keeping unequal copies, keeping the lost site's fences, letting writers read unaccepted rows, and counting the removed vote.

**Not checked by any seed:** a change of the schema that the lost site itself had in flight; the rows of a run in which the best copy was in the middle of a
reseed, which count as incomplete; SQL clients; and a second retirement, which only a test on real nodes makes. The model check does not cover retirement.

## What a real cluster found

We retired two of the 14 freight ports, with one node each and 200,000 records, at 2,000 transactions a second on a busy machine. The live one took 5 s.
We killed the other and ran the command at once. The survivors had heard from it a moment before, so the command took it for alive, and waited for
a handover that could not come. It now lets 1.5 s pass before it listens, and gives up on a handover whose port falls silent. Afterwards `tidemark check` found
all copies equal. No retirement has been run at peak load, with a recorded history, or on separate machines.

## Not built

- Two ports that are lost at once, and a port that is lost while a change of placement stands at its switch. Both came later: see [the control log](control-log.md).
- A command that exports what a lost port committed afterwards. Its nodes can be started in isolation and read with SQL.
