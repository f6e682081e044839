# `load` merged the rows between two inch marks

**How it showed.** Five rows, of which two had `12"` in an unquoted field, loaded as two, with exit code 0.

**Cause.** `load` had COPY's rule, by which a quote anywhere in a field opens a quotation.

**Fix.** The `csv` crate splits the file, and each value is written anew for COPY. A field that begins with a quote must be exactly its value in quotes, and the lines inside it may not look like rows.

**Test.** `no_quote_joins_rows_or_is_lost` in `commands/load/source/tests.rs`.

**Cost.** `ab"c,d"e` is no longer one field. A value whose own lines look like rows needs `--trust-quotes`.
