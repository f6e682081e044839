# A valid write failed with an older schema's error

**How it showed.** Just after an acknowledged ALTER TABLE, an INSERT at another node got `42601` or `22P02`.

**Cause.** A write was compiled on its node's view, which waited for the present only if a name was missing.

**Fix.** `State::Confirming` (`session/src/transaction/states.rs`): the first time that a statement which can write fails or
changes nothing, the session asks the leader for its position, and runs the transaction again with that as its `tidemark.after`.
At Parse, any error of a write waits for the present. At Bind, a write's bad parameter is looked at again at the present, and
gives `0A000` if its type has changed.

**Test.** `a_write_at_a_follower_sees_the_rows_and_the_schema_that_its_site_has_acknowledged` and
`a_node_that_is_cut_off_refuses_a_write_that_would_fail_or_change_nothing` in `crates/tidemark/tests/sessions/trailing.rs`.

**Cost.** A write's mistakes take a round trip longer to report. At a node that is cut off they give `55T01`, or at Parse and Bind
take a second. The waits at Parse and Bind go by the site's time, as that for a missing name does.
