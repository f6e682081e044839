# An heir ran a change of the schema again

**Who found it.** An independent test of receipts.

**How it showed.** P ran `TRUNCATE` under an id, and was lost with no standby or backup. The repeat at its heir erased a row that had been inserted since.

**Cause.** Receipts went only with rows, so a request that wrote only the catalog left none.

**Fix.** It leaves one with its site's home rows, which every site holds. Like any row of a change of the schema, that is decided with the change. The catalog itself was no place for it: nothing there expires.

**Cost.** Every site gets the id and fingerprints of each change of the schema that has an id.

**Test.** `tests/defects/takeover/heir_runs_schema_request_again.py`.
