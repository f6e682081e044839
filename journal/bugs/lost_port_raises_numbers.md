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

**What the argument does not cover.** The changes that were kept could keep their numbers, so that a consumer which has seen no lost one could read up to the jump.
That needs each feed's length at the loss to be agreed and stored, and was not tried. Such a consumer can go on from its `seq` plus 2^34, if it followed the port's own feed at a survivor.
Nor was it tried to spare those rows of a group for which the lost port had no fence.

**Test.** `tests/defects/placement/lost_port_raises_numbers.py`, which is expected to fail.
