# Three libraries differed from PostgreSQL 15

**How it showed.** `E'\v'` silently gave a vertical tab for the letter. A column `system_user` got a syntax error. `decode('QR==', 'base64')`
failed. A role whose password had a letter newer than Unicode 3.2 was made, and could not log in.

**Cause.** The parser has version 18's grammar. The base64 crate checks spare bits. The stringprep crate follows the RFC, and libpq does not.

**Fix.** `crates/sql/src/syntax/newer.rs` takes the escape out before parsing. If a text parses once the newer keywords are quoted, it gets `0A000`
with that hint. It is not run so, since `json_array(1)` of a later PostgreSQL would then be a missing function. `crates/sql/src/role/saslprep.rs` follows libpq.

**Test.** `tests/defects/sql/libraries_differ_from_postgresql_15.py`, which said DEFECT before the fix.

**Cost.** A stored text with `E'\v'` now has the letter.
