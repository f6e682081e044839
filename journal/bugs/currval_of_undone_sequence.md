# `currval` answered with the value of another sequence

**How it showed.** In random blocks compared with PostgreSQL, `currval` of a sequence that the session had never drawn from gave a
number instead of `55000`. The number came from a sequence that the session had made and rolled back.

**Cause.** A session keeps its last values by serial, and a serial that is rolled back is given out again.

**Fix.** A sequence has the seed of the statement that made it (`made_by`), and a last value counts only if that matches too.

**Test.** `a_sequence_has_no_currval_from_one_that_was_rolled_back` in `crates/tidemark/tests/sessions/sequences.rs`.

**Cost.** A new optional field of 9 bytes in a sequence's catalog entry, and as many with each last value between a site's nodes.
