# CREATE UNIQUE INDEX hung if `apply` changed a group's first member

**How it showed.** The statement never returned, and duplicates were refused meanwhile.

**Cause.** An owner's verdict is a note of its first writer. The new first member got a part that was built already, and so never
gave one.

**Fix.** A builder also takes up a finished part for which its own site has given no verdict, and gives it
(`validation::lacks_verdict`).

**Test.** `tests/defects/schema/unique_index_hangs_after_apply.py`.

**Cost.** None known.
