# Rows that `retire --backup` brought back had old versions again

**How it showed.** A client read a row's `_version`, the row changed, and its port was lost. After `retire --backup`, the client's compare-and-set
succeeded at the heir, on a row that it had never seen.

**Cause.** The rows are loaded as new ones, at a site that knows nothing of their versions, so each counts from 1.

**Fix.** Before it loads a table, `retire` raises what the table adds to every stored version by 2^34 (`retire/from_backup.rs`).
`ALTER TABLE ... SET (tidemark.version_base)`, which was ignored, does that. It never lowers the number.

**Test.** `tests/defects/placement/versions_repeat_after_lost_port.py`.

**Cost.** The versions of other owners' rows in those tables jump too, at each run with `--backup`, so a compare-and-set that spans the run fails once.
Loading now always takes a change of the schema, and so every survivor. This does not cover a row that a survivor had a copy of: if the
lost port's last changes to it never arrived, a [version floor](heir_reuses_lost_versions.md) keeps the heir from using their numbers again.
