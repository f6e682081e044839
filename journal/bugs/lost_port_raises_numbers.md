# Retiring a lost port raises versions and feed numbers (open)

**How it shows.** A row is at `_version` 1, and its port is retired as lost. After one more change it is at 2^34 + 2, where 2 is promised (P22). Its feed counts from
2^34 + 1 (P29), and a consumer's earlier `seq` gets `55T04` although the changes are kept (P30). A compare-and-set on an earlier version fails. None wins wrongly, and no gap is silent.

**Cause.** The version floor, which cures two worse bugs: [heir_reuses_lost_versions](heir_reuses_lost_versions.md) and [heir_reuses_lost_feed_numbers](heir_reuses_lost_feed_numbers.md).

**Some numbers must be skipped.** Take a row at version v, and two histories. In one, the port is cut off and lost. In the other, it is cut off, changes the row, shows
a client v + 1, and is lost. The survivors have had the same messages in both, so they do the same in both. If the heir's first change gives v + 1, then in the second
history that client's compare-and-set wins on a row that it never saw. So in the first it cannot give v + 1 either. Only a port that told another site of each write
before it answered could avoid that, and it could not sell while cut off. If a change is to add exactly one, the row must stand above v before any change.
The same argument keeps a new row from starting at 1, and the heir's first change from taking the next `seq`.

**What was tried.** The jump was [moved from each row's first change to the retirement](version_jumps_after_lost_port.md), and [taken out of tables that are made later](new_table_skips_lost_ports_numbers.md).

Two more cures were tried as small patches. Each brought back a worse bug, and was undone.

- **Honouring an earlier `seq` if the survivors have a change with that number.** It left silent gaps. First, the heir's own changes soon have such numbers (`heir_reuses_lost_feed_numbers.py` failed).
  Storing each feed's length at the loss would mend that, but not the second: the kept changes need not be a prefix of the feed that the lost port showed. A group's member showed its own change as 3, and another
  member's as 4. The first was lost, so the survivors count the second as 3, and a consumer that went on from 3 never got it (`lost_member_numbered_kept_changes_otherwise.py`).
- **Sparing a group's rows.** The member that is highest in the order writes without any fence, even while nobody hears it. It showed version 2, and with the patch the survivor gave 2 again
  (`lost_member_wrote_without_fence.py`). So that a row has no fence does not show that it is unchanged.

**What is left, and was not built.** Neither would close this bug.

- Changes up to the lost port's last marks at the kept copy are a true prefix, and could keep their numbers if the survivors agreed on those marks and stored them. A consumer would still meet the jump
  a few changes later, and must get `55T04` there, since an acknowledged change may be gone. Today it can go on from its `seq` plus 2^34, if it followed the port's own feed at a survivor.
- A lower member does need fences, so its loss could spare the other rows' versions. The fenced keys would have to be agreed and kept for good, and the feed would still jump.

**Test.** `tests/defects/placement/lost_port_raises_numbers.py`, which is expected to fail. The scripts that are named above pass, and fail with those patches.
