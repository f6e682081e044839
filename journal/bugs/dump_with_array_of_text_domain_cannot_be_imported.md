# A dump with an array of a text domain could not be imported

**Found by** an independent test of the fixes to recovery.

**How it showed.** `pg_dump` wrote `COLLATE pg_catalog."default"` for the column, and `import` refused that.

**Cause.** `pg_type` gave the array of a domain no collation, while `pg_attribute` gave the column one.

**Fix.** The array has the collation of its domain, as in PostgreSQL.

**Siblings.** Arrays of enums and of composite types have none in either table.

**Cost.** None. A dump that was made earlier needs the COLLATE taken out.

**Test.** The script of this name.
