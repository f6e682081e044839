# Three kinds of statement get 55T03 though they need only rows that are held

| how it showed | cause | fix |
| --- | --- | --- |
| Under `'own'` and `'held'`, a join on the owner columns with a UNION or a stored WITH. | Their columns did not count as owner columns, so the join seemed to name owners. | They count, unless a condition inside may name an owner. Their rows then name the owners, as before. |
| `WHERE id = currval(...)` or `lastval()`, with the owner outside the key, though the row was here. | These are volatile, so the id was not looked up first. | They are steady in a statement that neither draws nor calls a function of the user's. |
| `tidemark each "INSERT INTO new SELECT port, f(port) FROM old"`, only at a site with a copy of `old`. | Copies are read without a test, and the rows of other shares were dropped only after `f` had asked for more of their owners' rows. | An owner outside the share is read only if the statement's tests admit it. |

**Tests.** `a_statement_that_names_no_owner_means_the_scope` and `a_share_narrows_only_the_table_that_is_written` in `crates/sql/tests/engine/scope.rs`, and
`a_row_is_found_by_the_id_that_it_has_just_been_given` in `crates/tidemark/tests/sessions/scope.rs`.

**Cost.** One more pass over each query's expressions when it is compiled.
