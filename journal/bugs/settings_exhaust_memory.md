# Settings took a node to any size

**How it showed.** A role with no rights repeated `SAVEPOINT s; SET ...` with 100 custom settings, or gave settings names of 10 MB.

**Cause.** A savepoint keeps a copy of the settings, and counted as 512 bytes. Names had no limit, and a connection's own settings were not
counted.

**Fix.** A savepoint counts its copies against its block, a connection reserves memory for its settings, and a name may have 256 bytes.

**Test.** `settings_are_counted_at_each_savepoint_and_statement` in `crates/tidemark/tests/sessions/limits.rs`.

**Cost.** A block with many custom settings can have fewer savepoints.
