# The leader audited statements that a savepoint had undone

**Who found it.** An independent reading of [the leader's audit line](commit_leaves_no_audit_line.md).

**How it showed.** A transaction wrote 900 rows, then 200 that it rolled back to a savepoint, then 800. The only `may commit` line named the statement that was undone.

**Cause.** The leader runs undone statements again, and counted their rows with the rest.

**Fix.** It neither counts nor names them (`executor/src/audit.rs`). Only to drop their lines would leave that transaction with none. The client's node still audits each statement as it runs.

**Cost.** Two more passes over a program's calls.

**Test.** `what_a_savepoint_has_undone_is_not_audited_as_about_to_commit` in `crates/tidemark/tests/statements.rs`.
