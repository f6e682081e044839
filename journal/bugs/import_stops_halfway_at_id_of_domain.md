# `import` stopped halfway at an id whose type is a domain

**Found by** an independent test of imports and types.

**How it showed.** It made the schema, and then failed for good with "the key has an unknown type".

**Cause.** The domain's OID was looked up among the built-in types.

**Fix.** `Destination` follows domains down to their base type.

**Siblings.** `load`, and an id that is an enum, whose labels are compared as text.

**Cost.** None.

**Test.** `tests/defects/recovery/import_stops_halfway_at_id_of_domain.py`, and `tests/defects/recovery/rows_are_read_by_other_types.py`.
