# Reading the feed past a large row took over 1 GiB

**How it showed.** Each reader of `tidemark.changes` made the JSON of a 60 MB row of control characters, even for `SELECT seq`.

**Cause.** The JSON was always made, was held several times over, and was counted nowhere.

**Fix.** It is made only if the query reads `new_row`, and its memory is reserved first. If that is more than a read may hold, the error
says to read that change without `new_row`, so a consumer can always go on.

**Test.** `the_feed_can_be_read_past_a_row_that_is_too_large_as_json` in `crates/tidemark/tests/sessions/limits.rs`.

**Cost.** `new_row` gets `54000` for a row of more than 85 MiB as JSON.
