# `retire` failed while sites ran different releases

Class: promise

**Found by** an independent test of the operator's tools.

**How it showed.** Both releases' `retire --backup` ended with `42703`, and the heir's rows stayed closed.

**Cause.** The column `duplicate` of `tidemark.mend_indexes` had been renamed, and each command asks every site for it by name.

**Fix.** It has its name back. No other query of the commands asks for a column that was renamed.

**Cost.** None. A site on the earlier release names only the rows that break a `UNIQUE`.

**Test.** `tests/defects/backups/retire_fails_amid_rolling_upgrade.py` sends the earlier release's query.
