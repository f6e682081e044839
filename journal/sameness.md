# Tests of sameness

CI passed 2,662 tests at `d35c3701`, and independent tests then found over 150 bugs. Most needed no fault, only two features at once.
[These tests](../tests/sameness/README.md) draw such pairs.

## Choices

- **PostgreSQL is the model.** The generator reads the schema from its catalogs after each change, and tries each statement there first. So it needs no model
  of DDL, and 98% of the statements that are compared succeed.
- **Each transaction goes one random way,** and is compared with PostgreSQL. Ways that agree with it agree with each other, for a fifth of the work of trying each.
  Only a refusal is tried again at the owner.
- **An audit is a query,** and a way out is a step of the script. So one shrinker serves all.
- **The subscriber changes its schema from a trigger,** when the step before each migration reaches it. That lets it be behind through twenty migrations, and shows its rows before each.
  Comparing only at the end would miss a dropped column's last values.
- **Python, and not the replay test's Rust.** That one has a fixed schema and a hand-written list of statements, and its strength is rivals and faults. A grammar in text needs no build.

## What they find at d35c3701

The grammar's author had read the titles of the known bugs, so this is no blind trial. No rule is a copy of a script. But two were added for the kinds of bug that those titles named,
after a first run had missed them: a rewrite whose function reads its table, and a swap of labels before a constraint. They are marked †.
An episode ends at its first difference, so common bugs hide rare ones, and later runs left those out with `--without`. The bugs were named by reading the difference.
The scripts of these seeds show no such difference on today's program. The grammar has changed since, so the seeds now give other episodes.

| test | episodes, and those that failed | bug | first seed |
| --- | --- | --- | --- |
| `ways` | 20, 20 | `create_table_as_in_block_counts_no_rows` | 1000 |
| | | `handler_drops_rows_of_failed_return_query` | 1001 |
| | | `execute_in_trigger_misses_transition_table` | 1002 |
| | | `create_table_as_in_block_sees_no_variables` | 1003 |
| | | `prepared_time_literal_moves_with_zone` | 1019 |
| | | A panic in a `DO` block, which was not traced | 1014 |
| `migrations` | 24, 22 | `added_attribute_leaves_entries_in_unique_index` | 1017 |
| | | The first four of `ways` | 1001 to 1006 |
| without those | 32, 19 | `rewrite_shows_functions_an_empty_table` † | 1102 |
| | | `prepared_time_literal_moves_with_zone` | 1103 |
| | | `constraint_is_proved_under_old_labels` † | 1105 |
| | | `renamed_label_brings_deleted_rows_back` | 1122 |
| `exits`, with no subscriber | 20, 20 | `import_stops_halfway_at_id_of_domain` | 1100 |
| | | `table_cannot_be_restored_once_its_type_changed` | 1103 |
| | | `restored_table_has_other_domain_values` | 1105 |
| | | `dump_refreshes_views_in_wrong_order` | 1116 |
| only the subscriber, with no renames | 12, 7 | `rewrite_of_parent_stops_subscriber` | 1300 |
| | | `slot_omits_last_values_of_dropped_column` | 1303 |
| only the heir | 16, 3 | None of `retire`'s. Two were the indexes' bugs above. | |

A few of those failures were the tests' own mistakes, which have been mended. With renames, the subscriber of `d35c3701` stops in 9 episodes of 12, since that release sent today's names.
`ways` found none of the known bugs of forwarding, counters or request ids: nearly all of those need a rival or a fault.

## The long form

In 19 minutes on four crowded cores, on builds from just before and at `693cbbeb`, **137,846 new statements agreed with PostgreSQL**. The aim was 200,000.
That leaves out 207,537 queries of audits, the comparisons of rows, and 2,813 transactions that were refused, beside 45,083 that committed.

| test | episodes | statements | episodes that failed |
| --- | --- | --- | --- |
| `ways` | 146 | 85,696 | 10 |
| `migrations` | 108 | 47,269 | 9 |
| `exits`, with 60 ways out | 8 | 2,524 | 1 |
| `exits --faults`, with 58 ways out and 32 nodes killed | 7 | 2,357 | 0 |

| of those 20 | were |
| --- | --- |
| 11 | Open defects: `notice_and_check_name_differ`, `domains_errors_can_be_missing` and `corners_get_other_errors`. |
| 1 | A COMMIT that waited for 100 s, and [has not come back](unsettled.md). |
| 2 | The tests' own mistakes, now mended. In one PostgreSQL itself stored wrong values: a function that a rewrite calls reads old rows as if they had the new type. |
| 3 | Cases that the excuses still lack: a constant in an index, a collation that PostgreSQL cannot choose, and a string with `PREPARE` at a port with no copy. |
| 3 | Errors where PostgreSQL has none, which were not traced: two calls of functions whose tables had gone, and a counter that names a missing column. |

No stored row was wrong, no index differed from its table, and no way out gave other rows. Shorter runs before that found
[a record that its query's domains judged](bugs/record_is_judged_by_domains_of_its_query.md), [a stale `FOUND`](bugs/failed_strict_into_leaves_found_stale.md), and refusals of forwarded `EXPLAIN` and `setval`.

The four quick forms take about three minutes of CPU in all.

About one new episode in forty still fails for a reason that has no name. CI's seeds are fixed, but a change to the grammar or to what is refused draws other episodes.
