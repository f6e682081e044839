# A dump of one schema needed an unrelated port

**Found by** an independent test of the fixes to the tools.

**How it showed.** While a port is away, `pg_dump -n` of a schema that has only this site's rows fails, if it has a sequence that no default uses.

**Cause.** For a sequence that no column uses, [an earlier fix](dumped_sequence_is_behind_dumped_ids.md) read the keys of every table.

**Fix.** It reads only those in the sequence's schema.

**Cost.** Keys in other schemas are missed. `pg_dump -t` of such a sequence still reads its whole schema.

**Test.** `tests/defects/tools/dump_of_one_schema_needs_unrelated_port.py`.
