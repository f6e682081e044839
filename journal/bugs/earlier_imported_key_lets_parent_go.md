# A key that an earlier release imported lets a parent go

**Found by** the author of the fix for new imports.

**How it showed.** A parent was deleted although another port's row referred to it. It repeats with d253b174's `import`, and then an upgrade.

**Cause.** [The fix](imported_foreign_key_lets_parents_go.md) adds crossings when a key is made. The keys that are stored already lack them.

**Fix.** A key now says whether its crossings are known to be complete. If they are not, each site surveys its own children on one snapshot, and tells all
sites in a note whose parents they refer to. A DELETE goes by those notes, and the clean-up of the schema then moves them into the catalog.
The restore of a folder finds the same from the backup's rows.

To distrust every older key would give `55T03` to each port that deletes its own parent, in clusters that never imported anything; [that was a
bug](port_cannot_delete_own_parent_after_import.md) even for imports alone. A validation would not do, since its rule sees only one row. A survey
page by page would miss a row whose key moves.

**Cost.** A note can be written only in format 11. Until then a DELETE finds such children only if its site has a real copy of them. From then on it gets `55T03` while a
note is missing: for about a second, since nodes survey beforehand, or for as long as a port is away. A parent that the child's site cannot find
is [looked for by the others](survey_stops_third_ports_deletes.md). Each node reads the children once at each start, until the upgrade.

**Test.** `tests/defects/sql/earlier_imported_key_lets_parent_go.py`, `tests/defects/sql/surveyed_key_stops_plain_deletes.py` and
`tests/defects/backups/restore_keeps_hole_of_imported_key.py`.
