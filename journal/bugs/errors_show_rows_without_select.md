# Errors showed rows to roles that may not read them

**How it showed.** A cascade's CHECK, a deferred foreign key and a `40001` through a view each quoted values of a table on which the role
had no privilege.

**Cause.** What an error may show was decided by the rights that the code ran with, and cascades and deferred checks run with all rights.
The text of `40001` was made without looking at the role.

**Fix.** A run keeps its caller's privileges apart, for errors alone, and passes them to cascades and deferred checks. `40001` names only
the table unless the role may read it.

**Test.** `cascades_deferred_checks_and_conflicts_show_no_values_either` in `crates/tidemark/tests/sessions/privileges.rs`.

**Cost.** An error inside a definer function now hides values from such a role too, where PostgreSQL shows them.
