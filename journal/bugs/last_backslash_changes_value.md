# A lone backslash at the end of the data changed the last value

**How it showed.** In a comparison with PostgreSQL 15 on random data. COPY read a last field of `\N\` as the letter N, where PostgreSQL has NULL. `load` of a CRLF file that ended in `x\` could store `x` and a carriage return.

**Cause.** COPY dropped the backslash from the value, but not from the text that it compares with NULL's. `load` gives an unended last line a line break, and the backslash escaped the first half of that.

**Fix.** COPY leaves it out of both. `load` refuses such a file, as it already did with LF lines.

**Test.** `tests/defects/backups/last_backslash_changes_value.py`.

**Cost.** None.
