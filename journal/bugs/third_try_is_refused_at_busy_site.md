# A long block's third try is refused at a busy site

**Found by** an independent attempt to break the turns of large blocks.

**How it showed.** A block that computes for 0.12 s lost twice, and then got `57014` beside 32 writers of another table. It used to commit. This is a regression.

**Cause.** Its new lease makes its COMMIT take the whole site (`goes_first`), and `free_hostages` then refuses it.

**Fix.** None yet. A run that went first and must yield could run again optimistically. The turn was kept, since without it such a block could lose without end.

**Cost.** None.

**Test.** `tests/defects/sessions/third_try_is_refused_at_busy_site.py`, which is expected to fail.
