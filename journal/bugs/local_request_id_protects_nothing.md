# A local request id outside a block silently protected nothing

**How it showed.** With auto-commit, `SELECT set_config('tidemark.request_id', ..., true)` succeeded, and the write that followed
had no id.

**Cause.** The setting ended with the transaction of its own statement.

**Fix.** A transaction without BEGIN that ends with a local id which no query has taken gets `25P01`.

**Test.** `a_local_id_names_a_query_or_is_refused` in `crates/tidemark/tests/sessions/request_ids.rs`.

**Cost.** A lone `SET LOCAL tidemark.request_id` is an error, where other settings give only a WARNING.
