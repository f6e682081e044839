# `retire --accept` said to delete both rows of a pair

**How it showed.** A row had [moved from a lost port to its group](moved_row_returns_under_old_owner.md), whose rows were incomplete too. The command named the row under each owner, and said to delete what it named. None was left.

**Cause.** Each incomplete owner was compared with all the others, so a pair of them was found from both ends.

**Fix.** A pair is named once. If both owners are incomplete, the line says that the other row may be the older.

**Test.** `tests/defects/placement/moved_row_is_named_under_both_owners.py`.

**Cost.** None.
