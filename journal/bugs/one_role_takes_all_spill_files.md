# One role takes all spill files

**Found by** an independent test of the guards.

**How it showed.** A role with no rights held 64 cursors on one idle connection. The administrator's large sort then got `54000`.

**Cause.** The 64 files had no shares, and nor had their room on the disk.

**Fix.** Both follow the rule of the strict pools of memory: a role holds at most eight times what it leaves free.

**Cost.** A role that is alone gets 56 files, and eight ninths of the room. Two roles together can still leave too little for a third.

**Test.** `tests/defects/guards/one_role_takes_all_spill_files.py`, and `a_user_that_takes_all_that_it_can_leaves_some_to_another`.
