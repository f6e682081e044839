# A site on an old disk never got the changes of the schema that it had lost

**Who found it.** An independent attempt to break the fixes for lost sites and old disks.

**How it showed.** A went back to before a `CREATE TABLE`. Its reseed never ended, and the table gave `42P01`.

**Cause.** `CatchUp::note` only raised what a peer had adopted, so nothing was sent.

**Fix.** It believes a lower number that it is told nine times in a row. Fewer may be messages that were overtaken.

**Cost.** None.

**Test.** `tests/defects/disks/rolled_back_holder_never_gets_schema.py`.
