# A row with 50 MB of `bytea` in composite values could not be restored

**Found by** an independent test of the operator's tools at large sizes.

**How it showed.** The row was accepted, and no backup brought it back.

**Cause.** A restore sends a value of a user's type as text, in which a `bytea` doubles.

**Fix.** A composite value now counts at least as its text when it is written, so a new row of that kind is refused. For those that are stored already, a restore folds each long run of hexadecimal digits back into its bytes, if the row is too long otherwise. That needs no knowledge of the type, so it works on backups that exist.

**Siblings.** Arrays of composite values are sent in the same way.

**Cost.** A node of format 12's release cannot read a folded text, and rejects the row. A backup that that release took still lists the row as a flaw.

**Test.** `tests/defects/backups/wide_row_of_composites_cannot_be_restored.py`, and the tests in `crates/value/src/wire/folded.rs`. By hand, a row that d35c3701 had stored was saved and restored with the same digests.
