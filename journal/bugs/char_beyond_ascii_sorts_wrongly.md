# A `"char"` from `\200` up sorted before the small letters

**How it showed.** `'\200'::"char" > 'a'::"char"` was false.

**Cause.** Such a value is held as its text in octal, and values are compared without their types.

**Fix.** Casts, parameters and COPY refuse such a value with `0A000`. A restore still brings in those that an earlier release
stored, and they sort as they did.

**Test.** `tests/sql/tidemark/refused.slt`, and `only_a_restore_brings_in_a_char_beyond_ascii` in
`crates/tidemark/tests/sessions/messages.rs`.

**Cost.** That refusal.
