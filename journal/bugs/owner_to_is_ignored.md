# OWNER TO was accepted and ignored

**How it showed.** A definer function or a view that was given to a weak role kept an administrator's rights, with no notice.

**Cause.** The statement was lowered to nothing, so that dumps would load.

**Fix.** `sql/src/ddl/owner.rs` checks that the object and the role exist, and answers `0A000` unless the role is an administrator. Tables
and plain functions are refused too, since a later SECURITY DEFINER or a cascade would go by their owner. Objects still have no owners:
demoting that administrator later does not confine them.

**Test.** `only_an_administrator_can_be_made_an_owner` in `crates/tidemark/tests/sessions/privileges.rs`.

**Cost.** A dump that names an unknown or weak owner gets an error for each such line. Dump with `--no-owner`.
