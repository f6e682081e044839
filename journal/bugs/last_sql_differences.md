# A few statements differed silently from PostgreSQL

**How it showed.** These are what [admitted_sql_differences](admitted_sql_differences.md) and the search for ignored clauses left. Each was a shortcut of its own.
A test that is no `.slt` file of `tests/sql` is in `crates/tidemark/tests/sessions`.

| case and cause | fix | test |
| --- | --- | --- |
| A constant that fails, such as `1 / 0`, was harmless if no row reached it. | The statement gets `0A000`, unless PostgreSQL surely drops that part (`compile/constants.rs`). [A remainder is a stated limit](planned_constants_do_not_fail.md). | `evaluation.slt`, `tidemark/refused.slt` |
| The last digit of `cbrt`. Ours was rounded correctly, and PostgreSQL gives what its C library does. | `0A000`. | `tidemark/refused.slt` |
| Time zones before 1970, on which builds of the zone database differ. | `0A000`, except for UTC and `Etc/`. | `tidemark/refused.slt` |
| A `setval` backwards was rolled back, because [others may have drawn](rollback_takes_sequence_back.md). | The transaction notes the counter that it replaced. If that has not moved, and no node has taken a stock, the `setval` is made again. Otherwise a WARNING says so, since going back could give a value twice. | `sessions/sequences.slt`, `a_setval_backwards_outlasts_a_rollback_unless_others_may_have_drawn` |
| VACUUM, and CREATE or DROP INDEX CONCURRENTLY, ran in a block. | `25001`, except under a request id, which must be sent in one piece with its statement. | `what_must_be_a_transaction_of_its_own_fails_in_a_block` |
| VACUUM and ANALYZE took any option and column. | `0A000` for all but the plain options. | `tidemark/refused.slt` |
| A `serial` column's default needed no `USAGE`. | Only an identity column is exempt. | `drawing_from_a_sequence_takes_a_grant_on_it_except_for_an_identity_column` |
| `clock_timestamp()` left out waits, and began anew in each statement of a string, so it could go back. | The end of each wait for an advisory lock or a turn is part of the program, so a replay sees the same. A statement goes on from the last reading. | `the_clock_counts_waits_and_goes_on_from_one_statement_to_the_next`, `the_clock_counts_a_wait_in_the_queue_for_a_row` |
| A NO SCROLL cursor allowed `FETCH LAST`, and a few other motions that PostgreSQL makes by going back. | `55000`. `FETCH BACKWARD 0` gets `0A000`. | `no_kind_of_fetch_splits_a_pipeline` |
| A setting without effect took any value. | `22023` outside its type or range. | `a_setting_without_effect_takes_only_values_of_its_type`, `sessions/settings.slt` |
| `CREATE SCHEMA ... AUTHORIZATION` granted nothing. | As with `OWNER TO`, any role but an administrator gets `0A000`. | `only_an_administrator_can_be_given_a_schema` |
| A renamed constraint forgot its SET CONSTRAINTS. | The rename gets `0A000` if the transaction has named it so. | `a_constraint_is_not_renamed_away_from_its_mode` |

**Test.** Also `tests/defects/sql/last_sql_differences.py`.

**Cost.** `cbrt` and named zones before 1970 are gone, also in a restored view, default or CHECK, which fails when it gets there. A few statements with a
failing constant are refused that PostgreSQL runs, as when it is in an unused column of a subquery. A backup of `a4fe59d` has no grants on sequences, so after
its restore a role outside `tidemark_writer` needs `GRANT USAGE` to fill a `serial` column. A sequence's counter has a new optional field, and so have calls and answers.
