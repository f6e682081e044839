# A foreign key with the owner column could not SET NULL

**Found by** an independent test of SQL.

**How it showed.** The plain action also set the owner to NULL, and got `23502`. `ON DELETE SET NULL (customer)` got `0A000`, although the manual
promised all the actions.

**Cause.** A key had no place for that list.

**Fix.** It has one, which the action, the catalogs and the key's definition in a backup use.

**Cost.** The field is new, and an older node would set every column. So the list is refused until format 11 is in force.

**Test.** `tests/defects/sql/owners_foreign_key_cannot_set_null.py`.
