# Literals that grow when they are typed took gigabytes

**How it showed.** First as 619 MiB for 20,000 calls of a function with a long default. With an array as the default, 1,000 calls took a node with a budget of 256 MiB to 1,205 MiB. It needs no function:
a reader's statement of 4 MB, with `jsonb` literals that are full of `1e1999`, had taken 1,122 MiB when its 30 s were up.

**Cause.** The compiler counted a literal by its text. Giving it a type makes an array up to 17 times as large, and `jsonb` 280 times.

**Fix.** The growth counts as nodes of the plan (`Compiler::cast`), so it is reserved from the pool, and past 256 MB the statement gets `54001`.

A row of a COPY was bounded but not reserved either. It now is, from when it has been read until it has been written or refused (`sql/src/run/mod.rs`).

**Test.** `tests/defects/memory/literals_grow_uncounted.py`, and `a_row_of_a_copy_is_reserved_even_if_it_is_then_refused`.

**Cost.** A statement whose literals come to over 256 MB is refused. A COPY with rows of over 1 MiB may wait for memory sooner.

**Review.** The test of COPY passed without the fix, since its row got far enough to be counted anyway. Its row is now refused sooner, and it fails without. Eight roles that sent rows too large
to be taken, all at once, took a node with a budget of 256 MiB to 633 MiB. That was [another bug](copy_row_is_read_before_it_is_reserved.md).
