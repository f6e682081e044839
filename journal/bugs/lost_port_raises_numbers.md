# Retiring a lost port raises versions and feed numbers

**Open, and no fix is possible.** For a while it was [called a limit](../limits-of-the-design.md), and three promises were narrowed for it. They have their old words again.

**How it shows.** A row is at `_version` 1, and its port is retired as lost. After one more change it is at 2^34 + 2, where 2 is promised (P22). Its feed counts from
2^34 + 1 (P29), and a consumer's earlier `seq` gets `55T04` although the changes are kept (P30). A compare-and-set on an earlier version fails. None wins wrongly, and no gap is silent.

**Cause.** The version floor, which cures two worse bugs: [heir_reuses_lost_versions](heir_reuses_lost_versions.md) and [heir_reuses_lost_feed_numbers](heir_reuses_lost_feed_numbers.md).

**No fix is possible.** These promises cannot all hold, in any design:

1. A port that is cut off goes on writing its own rows (P46).
2. A change adds exactly one to `_version` (P22), and nothing else changes it.
3. A version stands for one state of its row, so that a compare-and-set wins only on the state that its client saw (P23).
4. A lost port can be retired, and its heir then writes its rows (P121).

Take a row of port B at version v, with a copy at A, and two histories. In both, B is cut off at the same moment and is never heard from again. In the first it does nothing more.
In the second it changes the row, which 1 allows, and by 2 shows a client v + 1. No message leaves B after the cut, so every survivor has had the same input in both, and whatever
they can do in the first they can do in the second. By 4 the heir then changes the row. In the first history 2 makes that v + 1. So it is v + 1 in the second too, for another state.
The client's `UPDATE ... WHERE _version = v + 1` is the same text as that of a client who has read the heir's row, and that one must win. So both win, against 3.
The first history is this bug's script, and the second is `heir_reuses_lost_versions.py`: no program passes both, unless it can tell a dead port from one that is cut off.

For a feed, read `seq` for the version, and "a consumer goes on from n + 1 and never gets the heir's change" for the compare-and-set. That is the silent gap which P30 forbids.

So one of the four must give way. Without 1, each write would wait for another site, which is what the store exists to avoid. Without 3, answers are wrong. Without 4, the rows are never written again.
Without 2, a compare-and-set from before fails once, and a consumer is told to read afresh. Leases or reserved ranges of numbers do not help: if B may make even one write that nobody has heard of, the two histories exist.
They would only make the jump smaller, and stop a port that has used up its range.

**What was tried.** The jump was [moved from each row's first change to the retirement](version_jumps_after_lost_port.md), and [taken out of tables that are made later](new_table_skips_lost_ports_numbers.md).

Two more cures were tried as small patches. Each brought back a worse bug, and was undone.

- **Honouring an earlier `seq` if the survivors have a change with that number.** It left silent gaps. First, the heir's own changes soon have such numbers (`heir_reuses_lost_feed_numbers.py` failed).
  Storing each feed's length at the loss would mend that, but not the second: the kept changes need not be a prefix of the feed that the lost port showed. A group's member showed its own change as 3, and another
  member's as 4. The first was lost, so the survivors count the second as 3, and a consumer that went on from 3 never got it (`lost_member_numbered_kept_changes_otherwise.py`).
- **Sparing a group's rows.** The member that is highest in the order writes without any fence, even while nobody hears it. It showed version 2, and with the patch the survivor gave 2 again
  (`lost_member_wrote_without_fence.py`). So that a row has no fence does not show that it is unchanged.

**Two narrower cures were weighed, and not built.** Each leaves the two histories as they are, since B is the only writer of that row. So neither can pass the script.

- Changes up to the lost port's last marks at the kept copy are a true prefix, and could keep their numbers. The heir's first change still cannot take the next one, so every consumer
  reaches the jump once it has read that prefix, and must get `55T04` there and read the table afresh. That only puts the same error off, and needs the marks to be agreed and stored for good.
- A lower member of a group does need fences, so its loss could spare the versions of the rows that had none. That helps no port's own rows, and no highest member's. If one row was fenced, the feed must still jump.
  It needs the fenced keys to be agreed and kept for good, and a key that was missed would give a version twice.

**Test.** `tests/defects/placement/lost_port_raises_numbers.py`, which is expected to fail. `lost_ports_numbers_jump_once.py` demands that the jump is exact and loses nothing. The scripts that are named above pass, and fail with those patches.
