# Checking what clients are told

A check of [cut requests](cut-requests.md), feeds by cursor, `_version` under `accepts_ids`, cursors under DDL, reads during a restore and sequences' counters, by someone who did not write them.
It was short: a reading of part of the code, and probes on one site of one node, **with no faults and no load**. The promises are P168 to P172 in [the ledger](../tests/promises/promises.md).

| promise | tried | found |
| --- | --- | --- |
| JDBC's request is whole or refused. | Four statements, a batch of 300, and the simple mode with the id in a working statement. Each at the node and behind PgBouncer in transaction mode, with and without `autosave=always`. | Held. Reading the code gave [a missed cut](bugs/jdbc_cut_is_missed_on_other_connection.md), then shown with raw messages. |
| A feed takes only a cursor or 0. | 1, `'1'`, -1, `''` and NULL. | [NULL gave no rows](bugs/feed_is_silent_for_null_cursor.md). |
| A table that awaits its restore cannot be read. | Keys, indexes, counts, joins, subqueries, a view, a function, the feed, a new check, and both ends of a foreign key. The option was set by hand. | Held. |
| `_version` is refused under `accepts_ids`. | An older view and function, RETURNING, and ON CONFLICT. | Held. |
| A counter takes a privilege. | The sequence, `pg_sequences`, `sequence_blocks` and `currval`. | Held. |
| A cursor's table cannot change. | A rename, and then TRUNCATE or a rewrite. | Held. |

The README named two of JDBC's unsafe forms, and left out the poolers. It now has those too.

**Not tried:** anything under failovers, cuts, `apply` or real backups. Nor a fruitless block under savepoints, `each` and the clock, hidden rows of views, `import`, generated keys, `DISCARD ALL`, or psycopg's pipelines.
Still no test shows a feed refusing 0 for a key from before format 11.

## The changed tests

| test | verdict |
| --- | --- |
| `constant_makes_repeat_another_request` | Weaker. `55T05` is right now that `SELECT 1` is the block's first query, but no case was left in which a block sent statement by statement gets `55T06`. One is added. |
| `rollback_is_misplaced_by_lookup` | Weaker. It dropped `SELECT 1` everywhere, though only its use before BEGIN has changed: there some repeats now get the documented `40003`. It is back inside the block. |
| `drivers_own_query_takes_request_id` | As strict: it no longer accepts a refusal. |
| `jdbc_splits_request_from_its_id` | It takes a closed connection for `25P01`, but still demands no row, and has more forms. Sound. |
| `each_takes_clock_at_second_hand` | Stricter: it wants the rows, and one time across a resumed run. |
| `cursor_and_record_errors_differ` | It takes `0A000` for two of PostgreSQL's codes, which P92 allows, and has more cases. Sound. |
| `given_id_ignores_known_deletion`, `view_only_role_is_refused_for_port`, `rewrite_resets_versions` | Their verdicts are unchanged. |
| `scope_check_shows_row_that_view_hides` | It demands the exact row. It no longer covers a site with no copy, where the role is now refused. |

The three deleted scripts tested `direct_connection` and bare `seq`s, which are gone. Their diffs were not read, nor those of the tests that only moved their id into the transaction or went over to cursors, nor `engine/scope.rs`.
