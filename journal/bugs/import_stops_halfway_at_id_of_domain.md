# `import` stopped halfway at an id whose type is a domain

**Found by** an independent test of imports and types.

**How it showed.** It made the schema, and then failed for good with "the key has an unknown type".

**Cause.** The domain's OID was looked up among the built-in types.

**Fix.** `Destination` follows domains down to their base type.

**Siblings.** `load` of such a table.

**Cost.** None.

**Test.** `tests/defects/recovery/import_stops_halfway_at_id_of_domain.py`.
