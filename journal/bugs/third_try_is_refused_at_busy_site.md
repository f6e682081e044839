# A long block's third try was refused at a busy site

**Found by** an independent attempt to break the turns of large blocks.

**How it showed.** A block that computes for 0.12 s lost twice, and then got `57014` beside 32 writers of another table. It used to commit, so this was a regression.

**Cause.** Its new lease made its COMMIT take the whole site (`goes_first`), and `free_hostages` then refused it.

**Fix.** A run that has the site only for its lease gives it back instead (`LongRuns::give_way`). Its result and its staged pieces are dropped, and it runs optimistically for the rest of its lease.

**Cost.** The others still wait 25 ms for it. Its lease is not prolonged for the second run, so a block that outlasts it can lose again. If that run meets a conflict, it is treated like any long write.

**Test.** `tests/defects/sessions/third_try_is_refused_at_busy_site.py`, and `a_long_last_try_that_holds_up_many_commits_without_the_site` in the simulator.
