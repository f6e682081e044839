# Widening a column left rows that broke its CHECK

**How it showed.** After `ALTER a TYPE bigint`, `CHECK (f(a))` called another overload, and `CHECK (a << 31 < 0)` shifted in 64
bits. Stored rows no longer passed.

**Cause.** A widening touches no row and proves nothing again, and only lost casts counted as a change of a CHECK's meaning.

**Fix.** A CHECK must also call the same functions, and shift, show in hexadecimal and name the same types (`keeps_conversions` in
`ddl/texts.rs`).

**Test.** `tests/sql/tidemark/stored_texts.slt`.

**Cost.** Such a change gets `0A000`. Drop the CHECK and add it again.
