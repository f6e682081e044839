# JDBC still stored `'007'` as `'7'` just after a change of type

**How it showed.** At a follower that trailed, with `stringtype=unspecified` and `prepareThreshold=1`, for a statement that was
first prepared after the change had been acknowledged. There was no error.

**Cause.** The fixes of `parameter_read_under_stale_schema` and `drivers_never_recover_from_added_column` met. Describe told JDBC
the old type. The run gave `0A000`, JDBC prepared the statement again by itself, and this time declared the type that it had been
told.

**Fix.** Before a client is first told the inferred types of a statement that can write, the session asks the leader for the
site's present, and infers them at or after that (`session/src/session/parameter_types.rs`).

**Test.** `a_client_is_told_the_parameter_types_that_its_site_has_acknowledged` in `crates/tidemark/tests/sessions/trailing.rs`.

**Cost.** One round trip to the leader for each such statement that a driver prepares and describes: every execution, for one that
keeps no prepared statements. A node that is cut off refuses that Describe with `55T01`.
