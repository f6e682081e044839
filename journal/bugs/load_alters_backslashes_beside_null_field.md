# `load` read backslashes as escapes in a `.tsv` that had a `\N` field

**Found by** an independent test of loads.

**How it showed.** `C:\new\table` was stored with a newline and a tab.

**Cause.** One `\N` counted as proof of COPY's format, even against the file's name.

**Fix.** In a `.tsv` or `.tab` it is only a guess, so any other backslash stops the load, which asks for `--format`.

**Siblings.** A file of another name that has `\N` and only COPY's escapes is still read as COPY wrote it. Nothing in it speaks for another format.

**Cost.** COPY's output that is named `.tsv` needs `--format text` if it has an escape or a leading quote.

**Test.** `tests/defects/recovery/load_alters_backslashes_beside_null_field.py`, and `load/source/tests.rs`.
