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
