# A repeat with its id in a parameter got its broken statement's error

**Who found it.** An independent check of the manual's limits.

**How it showed.** A column was renamed, or changed its type. The repeat of a committed `INSERT ... RETURNING tidemark.request_id($2)` got `42703` or `22P02`, which read as "no effect".

**Cause.** A session [recalls the first attempt's types](repeat_is_misjudged_after_migration.md) only if it knows the id, and it did not look among the parameters.

**Fix.** After an error at Bind it takes the id from the values as they were sent. After one at Parse or Describe it reads ahead to the Bind. A client that has sent no Flush or Sync is owed nothing, so it may wait for that.

**What cannot be fixed.** A client that waits for its Parse has sent no id. Putting the error off would need types and columns for a statement that has none, and would tell a new request that it compiles.

**Cost.** One trip to the leader for a statement that has an id in a parameter and fails so.

**Test.** `tests/defects/sessions/id_in_parameter_comes_too_late.py`.
