# Another transaction under a used request id was acknowledged and never ran

**How it showed.** Two transactions that differed only in `search_path`, a custom setting or a ROLLBACK TO counted as one.

**Cause.** The fingerprint covered only each call's text and parameters.

**Fix.** It also covers `search_path` and the settings with a dot in their names. The record has a digest of which calls were
rolled back, apart from the fingerprint, since the first statements of a true repeat cannot show that yet.

**Test.** `an_id_covers_the_settings_and_rollbacks_that_decide_what_is_written` in
`crates/tidemark/tests/sessions/request_ids.rs`.

**Cost.** A custom setting that changes between attempts, such as a trace id, makes the repeat `55T06`. The record has a new
field. A request that was recorded before this change, and had such settings, a rollback or over 15 statements, gets `55T06` if it
is repeated after it. It still has no second effect.
