# A dumped sequence was behind after INCREMENT and MAXVALUE were changed

**Found by** an independent test of the clients.

**How it showed.** B had drawn 1073741837. With that as MAXVALUE and an INCREMENT of 1000, both sites dumped the sequence at 1.

**Cause.** [A counter beyond the bound](dump_sets_sequence_out_of_bounds.md) stands for its site's last value within it. That was sought on the new steps, none of which fell in what was left of B's block.

**Fix.** The site's blocks count whatever the steps are.

**Cost.** None.

**Test.** `tests/defects/tools/dumped_sequence_is_behind_after_new_increment.py`.
