# A statement of 400 bytes killed a node

**How it showed.** A role with no rights sent a statement for which the parser took all the machine's memory.

**Cause.** The limits on a statement's cost go by a quick scan, which did not know that an `E'...'` string goes on after a newline with its
backslash escapes. It took the rest of the text for one string.

**Fix.** The scan follows such continuations, comments between the parts included.

**Test.** `the_parsers_own_lexer_finds_the_same_commas` in `crates/sql/src/syntax/scan.rs` compares the scan with the real lexer on 740,000
short texts. The script has the attack itself.

**Cost.** None known.
