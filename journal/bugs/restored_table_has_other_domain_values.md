# `restore --table` changed a domain's values in a long row

**Found by** an independent test of backups and types.

**How it showed.** `false` came back as `true`, and 1250 as 825374000.

**Cause.** The table was made without the backup's types, so a domain was taken for an enum. A long row is sent in binary, and had the value's text in place of its base type's bytes.

**Fix.** The new table has the base types, as the backup defines them.

**Siblings.** Arrays of domains, and domains over arrays. The live domain's rules and default no longer come along.

**Cost.** None.

**Test.** `tests/defects/recovery/restored_table_has_other_domain_values.py`, and `tests/defects/recovery/rows_are_read_by_other_types.py`.
