# A delete named no row if the primary key was generated

**Found by** reading.

**How it showed.** The message had only nulls.

**Cause.** Generated columns are not sent, and a feed has no old values from which a consumer could compute them.

**Fix.** While deletes are published, a statement that takes such a key from a row gets `55000`. An earlier one gets its consumer `55T04`. To send the column would stop PostgreSQL 15 at the first insert.

**Siblings.** An update of the key. A rewrite of such a table is never sent as deletes.

**Cost.** This is a refusal of what d35c3701 accepted.

**Test.** `tests/defects/consumers/delete_with_generated_key_names_no_row.py`.
