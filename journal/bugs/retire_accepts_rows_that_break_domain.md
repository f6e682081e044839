# `retire --accept` opened rows that break a domain

**Found by** an independent test of backups and types.

**How it showed.** Writers got -2 and NULL in a `NOT NULL` domain of positive numbers.

**Cause.** A backup's rows are loaded without their domains' rules, and `tidemark.mend_indexes` tried only the table's own, and only on copies.

**Fix.** It tries the valid rules of each column's domains, on all unaccepted rows of a table that has a domain.

**Siblings.** Older copies, `restore --accept`, and a domain over a domain. One inside an array or a composite type can get no valid rule after its rows.

**Cost.** The acceptance reads those rows once more.

**Test.** `tests/defects/recovery/retire_accepts_rows_that_break_domain.py`, and `tests/defects/recovery/rows_are_read_by_other_types.py`.
