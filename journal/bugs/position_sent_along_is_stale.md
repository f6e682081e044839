# `tidemark.position` beside another setting was the previous transaction's

**How it showed.** `UPDATE ...; SELECT current_setting('tidemark.position'), current_setting(...)` and SHOW ALL were answered
before the commit.

**Cause.** The session left a gap only for a row with one setting.

**Fix.** It leaves one for any row that has such a setting.

**Test.** `the_position_of_a_write_can_be_asked_for_beside_other_settings` in `crates/tidemark/tests/sessions/messages.rs`.

**Cost.** None known.
