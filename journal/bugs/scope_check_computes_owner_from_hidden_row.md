# The scope's check computed an owner from a hidden row

Found by an independent test of the core. `port = chr(note::integer)` quoted a hidden note in its error.

**Cause.** Only the filter of the witnesses was guarded, and not the test that runs on each of their rows.

**Fix.** [No error of either is told](view_is_refused_for_port_it_does_not_need.md), and neither hands a hidden column to a user's function.

**Cost.** An owner that cannot be computed may be any, so the statement gets `55T03` unless all are held. Which ports a statement needs can still depend on hidden rows.

**Test.** `tests/defects/sql/scope_check_computes_owner_from_hidden_row.py`.
