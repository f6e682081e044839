# The account of known faults

Independent reviews of `d253b174` listed scripts, what the journal left open (J), what the manual excused (L), and leads. This is where each stands.
A lead that is not here has not been reached. Where two rows name one item, each speaks of its own part.
Faults that were found and fixed since `9dc97aed` are only in [bugs](bugs).

| item | state | evidence, or what it is |
| --- | --- | --- |
| survivors_gap_blocks_lost_ports_backup | fixed | its script |
| restore_into_store_outage_opens_unaccepted_rows | fixed | its script, now also with a later group and a restart in the outage |
| lagging_holder_makes_retire_drop_saved_request_ids | fixed | by e60e9bc5; its script says OK |
| gap_after_leaving_group_is_never_closed | fixed | by a1a06657; its script says OK |
| restore_until_gives_ids_again, L12 | fixed | its script (3 sites, falling sequence, setval, DROP, later site) |
| design 1 (one rule) | fixed in part | status_calls_saved_what_restore_refuses: a site's status goes by the restore's `Inventory::thread`. The cross-site `cover_former_owners` is not in it |
| design 2, J24 | fixed | damaged_base_blocks_restore_from_sound_one: part, manifest, pruning, retire |
| J23, L14 (copies) | fixed in part | copy_saves_over_backup_of_stopped_cluster, started_copy_saves_in_clusters_place. An exact clone is not noticed: see the README |
| J33 | fixed for URL | two_restores_give_one_version. FOLDER is open: two_restores_of_folder_give_one_version |
| L16 | fixed | earlier; retire_leaves_encrypted_rows_in_the_clear says OK |
| J26 | fixed | earlier; by reading, `--check` says "undamaged, but incomplete" |
| J25 | fixed | by c7c899aa, going by its script cut_short_retire_leaves_standby_empty |
| time limits on a folder's listings | fixed | unit test in bucket.rs. Opening the folder has no limit |
| lead: full store; uploads limited to 30 s | fixed | base_never_ends_in_full_or_slow_store |
| lead: `up` exited 1 after `restore --no-start` | fixed by reading | the ports' reservation was dropped before the claim counted; no test hits the window |
| lead: base older than its chain after a change of leader | fixed by reading | the proof rejects such a base; not staged |
| lead: joining port undone and added again never saves | not reproduced | a port held at `announce` saved nothing in 30 s: it has no view until the change has settled (`Node::is_serving`), and then there is no undo |
| for_update_shows_commit_that_is_lost, L8, J31 | fixed | Path deleted. Script OK; hot_sessions/handovers.rs |
| write_in_block_misses_answered_write | fixed | Script OK |
| new_row_version_misses_earlier_deletion | fixed | Script OK; promises/versions.rs; the simulator reruns reused short runs |
| booking_uses_late_row_after_its_closing, L1, J60 | fixed, but for one gap (open) | Script OK; replaced_plans/unawaited_rows.rs. Gap: late lane, a round trip after the writer's failover; by reading, no script |
| ff8b3157 (copy changing its kind) | fixed | Both tests pass, and both fail with the fix switched off |
| failover_to_older_file_stops_backup | fixed | its script. The log carries backup, await_holders, late_tables, outages, lanes, fences, leave_behind; only backup was tested across a failover |
| feed_by_seq_skips_changes_of_new_history | fixed | its script; a_cursor_notices_that_the_data_folder_was_put_back_from_a_copy |
| feed_consumer_drifts_after_column_changes | fixed | its script; a_cursor_ends_with_a_change_of_columns_that_changes_what_rows_read_as |
| L4 | fixed | A bare `seq` is refused: [its entry](bugs/feed_by_seq_misses_what_takes_no_number.md) |
| L6 | fixed | A bare `seq` is refused: [its entry](bugs/feed_by_seq_misses_what_takes_no_number.md) |
| one_role_takes_all_spill_files | fixed | its script; a_user_that_takes_all_that_it_can_leaves_some_to_another |
| company_certificate_makes_every_password_wrong | fixed | its script |
| company_certificate_shuts_tools_out (new) | fixed | its script |
| operators_are_shut_out_a_step_early | fixed | its script |
| J4 | fixed | a_new_log_takes_no_id_from_a_garbled_admission_that_comes_before_any_hello_with_one gives J4's error without the fix; the original fuzz input was not replayed |
| overflow checks in release | fixed | Cargo.toml; no release build made, cost not measured |
| cut_off_port_writes_by_replaced_function | fixed | its script in tests/defects/core; a DDL answered early by its statement_timeout still has only the WARNING (by reading) |
| paused_node_refuses_plain_read | fixed | its script, a race: failed 1 of 4 runs before, passed 1 of 1 after |
| awaited_write_skips_own_sites_node | fixed | its script; for groups' rows. A sole owner's own followers are still not awaited |
| view_is_refused_for_port_it_does_not_need | fixed | tests/defects/sql/view_is_refused_for_port_it_does_not_need.py |
| condition_enters_with_that_is_used_twice | fixed | tests/defects/sql/condition_enters_with_that_is_used_twice.py |
| scope_check_computes_owner_from_hidden_row | fixed | tests/defects/sql/scope_check_computes_owner_from_hidden_row.py |
| joined_table_shows_row_that_view_hides | fixed | tests/defects/sql/joined_table_shows_row_that_view_hides.py |
| like_brings_back_row_that_except_removes | fixed | tests/defects/sql/like_brings_back_row_that_except_removes.py |
| condition_splits_group_of_equal_values | fixed | tests/defects/sql/condition_splits_group_of_equal_values.py |
| second_term_tells_of_row_that_view_hides | fixed | tests/defects/sql/second_term_tells_of_row_that_view_hides.py |
| L47 | fixed | in part: built again once the row is mended (engine/indexes.rs); CREATE INDEX still fails only for its site's first rows |
| L20, J37 | no fix possible | by argument only: the count of calls depends on PostgreSQL's own plan |
| J61 | fixed | many_deferred_keys_refuse_promised_rows.py; very wide keys, or a statement that also changes parents, can still reach the limit |
| change_of_lanes_ends_last_lease (seed 38, --mixed --unique) | fixed | a_last_try_keeps_its_lease_although_its_table_is_chosen_for_the_late_lane, seen to fail without the fix |
| restored_ids_are_put_in_doubt | fixed | tests/defects/takeover/restored_ids_are_put_in_doubt.py |
| second_loss_puts_ids_in_doubt | fixed | tests/defects/takeover/second_loss_puts_ids_in_doubt.py |
| heir_runs_schema_request_again | fixed | tests/defects/takeover/heir_runs_schema_request_again.py |
| heir_runs_group_request_again | fixed | tests/defects/takeover/heir_runs_group_request_again.py |
| restored_request_repeats_at_heir | fixed | tests/defects/takeover/restored_request_repeats_at_heir.py |
| heir_confirms_lost_write_to_group | fixed | its script; receipts and cuts, format 11 |
| repeat_at_heir_doubles_surviving_effect | fixed | its script |
| request_repeats_at_standby_that_trailed_a_holder | fixed | its script |
| L3 | fixed | those, and heir_runs_half_kept_request_again (also the lost heir); tests/promises/takeovers.py |
| L18 | fixed in part; rest no fix possible | heirs_own_id_hides_inherited_one. A request does not say which port it was meant for, so a new one under an inherited id cannot be told from a repeat or a reuse |
| ids from a backup | fixed | backup_confirms_write_that_copy_lacks |
| lead: TRUNCATE names the retired home | fixed | retirement_leaves_advice_behind. The heir that is no admin site: not touched |
| lead: group write lost with no second fault | fixed | takeovers.py, 51 random takeovers, 0 faults |
| leads: standby amid a reseed drops all ids; group of one with its own standby | fixed by design, not staged | receipts with the record stay among the private rows and are gathered with them |
| retire_understates_loss_of_two_ports | fixed | tests/defects/backups/retire_understates_loss_of_two_ports.py, seen to fail before |
| accept_shifts_sequence_steps | fixed | tests/defects/backups/accept_shifts_sequence_steps.py, seen to fail before |
| retire_fails_amid_rolling_upgrade | fixed | tests/defects/backups/retire_fails_amid_rolling_upgrade.py, seen to fail before |
| cut_off_port_holds_back_other_lost_port | fixed | tests/defects/backups/cut_off_port_holds_back_other_lost_port.py, seen to fail before |
| copy_takes_backup_at_real_nodes_restart | fixed | tests/defects/backups/copy_takes_backup_at_real_nodes_restart.py, seen to fail before |
| others_backup_keeps_retire_from_lost_ports_rows | fixed | by 0109dc8a; the finder's script says OK; survivors_gap_blocks_lost_ports_backup.py and damaged_base_blocks_restore_from_sound_one.py |
| lead: half-block skip repeats a value under MAXVALUE 200 | fixed | accept_shifts_sequence_steps.py |
| lead: retire C D --timeout 60 timed out at "Opening the rows" | open | twice in one minute, at a load near 300; not in later runs; not traced |
| imported_foreign_key_lets_parents_go | fixed | its script; costs and what remains in journal/bugs |
| each_calls_function_for_other_sites_rows | fixed | its script; costs and what remains in journal/bugs |
| load_puts_one_key_at_two_sites | fixed | its script; costs and what remains in journal/bugs |
| dumped_sequence_is_behind_dumped_ids | fixed | its script; costs and what remains in journal/bugs |
| import_stops_midway_at_statement_that_dry_run_passed | fixed | its script; costs and what remains in journal/bugs |
| dump_in_archive_format_fails | fixed | its script; costs and what remains in journal/bugs |
| pg_dump_refuses_view_after_namesake_column_is_added | fixed | its script; costs and what remains in journal/bugs |
| pg_dump_writes_objects_before_what_they_name | fixed | its script; costs and what remains in journal/bugs |
| L23, lead: mistyped --resume id | fixed | resumed_backfill_writes_twice; unit test in each.rs |
| leads: each reads its own table, volatile owner, local_site() | fixed | a_write_is_cut_into_shares_only_if_they_cannot_bear_on_each_other |
| lead: row_security on/RESET | fixed | row_security_leaves_scope_behind |
| lead: import with sequence behind ids | fixed | import_stops_at_sequence_behind_its_ids |
| owners_foreign_key_cannot_set_null | fixed | its script; a_key_sets_only_the_columns_that_it_lists_once_every_node_knows_how; gated on format 11 |
| L7, J32 | fixed | dumped_sequence_is_behind_dumped_ids. Remains: values of other sites that are in no owning, defaulted or integer key column (docs/moving.md) |
| L22 | fixed | load_puts_one_key_at_two_sites, load_misses_twins_and_empty_rows; load and import move the sequence first. Remains: twins from concurrent loads are reported at the end, not prevented |
| L21 | open | empty-field lines and \\. fixed (load_misses_twins_and_empty_rows, load_drops_lines_in_silence). Unchanged: a home table's sequence stays, as with COPY in PostgreSQL; a blank line of a one-column file is skipped with a remark |
| L2, J36 | fixed | by 0d766df6; load_alters_backslashes_on_a_guess rerun OK. An LF file with a \N field and only COPY's escapes is still read as COPY text |
| leads: load of code;note, sep=;, sparse header, ditto marks | fixed | a_table_of_text_takes_no_doubtful_line_for_a_row |
| lead: import of a table with no columns | fixed | by 0d766df6; copy_refuses_rows_of_table_without_columns rerun OK |
| variants on load (64) and import (23) | fixed | no silent misread; one find, dry_run_passes_mixed_line_ends |
| leads: GRANT USAGE TO PUBLIC in dumps; feed of a table without key; ORMs and node drivers | open | not tried |
| the shelved work's dry_run_misses_function_bodies | open | not brought over: it adds a setting and refuses dumps that import today |
| import_dry_run_moves_live_sequence | fixed | its script; journal/bugs/import_dry_run_moves_live_sequence.md |
| dump_moves_sequence_by_values_it_never_gave | fixed | its script; journal/bugs/dump_moves_sequence_by_values_it_never_gave.md |
| dump_of_one_schema_needs_unrelated_port | fixed | its script; journal/bugs/dump_of_one_schema_needs_unrelated_port.md |
| dumped_sequence_is_still_behind | fixed | its script; journal/bugs/dumped_sequence_is_still_behind.md |
| each_refuses_independent_backfills | fixed | its script; journal/bugs/each_refuses_independent_backfills.md |
| each_still_accepts_dependent_parts | fixed | its script; journal/bugs/each_still_accepts_dependent_parts.md |
| load_compares_ids_before_they_are_converted | fixed | its script; journal/bugs/load_compares_ids_before_they_are_converted.md |
| port_cannot_delete_own_parent_after_import | fixed | its script; journal/bugs/port_cannot_delete_own_parent_after_import.md |
| load_stores_partly_known_header_as_row | fixed | its script; journal/bugs/load_stores_partly_known_header_as_row.md |
| each_reads_what_another_part_wrote | fixed | its script; journal/bugs/each_reads_what_another_part_wrote.md |
| each_doubles_rows_that_function_reads | fixed | its script; journal/bugs/each_doubles_rows_that_function_reads.md |
| password_with_hebrew_cannot_log_in | fixed | its script; journal/bugs/password_with_hebrew_cannot_log_in.md |
| J77 | fixed | the test damages the log again if a write has mended it |
| J78 | fixed in part | bugs/failed_command_got_another_try.md; three scripts still repeat a command |
| J1, L5 | fixed | restore_without_a_port_breaks_constraints |
| J45 | fixed, cause unconfirmed | c5948521; not yet run 30 times under load |
| L41 | fixed | promoted_session_needs_no_certificate |
| clock_ahead_deletes_backup_history | fixed | its script |
| copied_cluster_spoils_the_real_backup | fixed | its script |
| damaged_base_blocks_restore_from_sound_one | fixed | its script |
| damaged_head_lets_emptied_site_replace_backup | fixed | its script |
| hung_backup_folder_goes_unreported_and_cannot_be_left | fixed | its script |
| restore_from_s3_gives_up_on_slow_link | fixed | its script |
| restore_says_a_segment_is_missing_that_is_there | fixed | its script |
| restore_until_a_time_lacks_rows_after_clock_was_ahead | fixed | its script |
| restore_without_a_port_corrupts_indexes | fixed | its script |
| restore_without_a_port_gives_ids_twice | fixed | its script |
| restore_without_a_port_keeps_orphans_valid | fixed | its script |
| restore_without_former_member_opens_torn_rows | fixed | its script |
| retire_leaves_encrypted_rows_in_the_clear | fixed | its script |
| retire_loads_rows_of_an_old_preview | fixed | its script |
| second_lost_port_goes_back_to_the_first_loss | fixed | its script |
| unmounted_store_spoils_backup_in_silence | fixed | its script |
| closed_berth_is_booked_as_function_is_created | fixed | its script |
| promoted_session_needs_no_certificate | fixed | its script |
| condition_is_tested_on_rows_that_except_removes | fixed | its script |
| condition_runs_on_rows_that_view_hides | fixed | its script |
| exists_reads_the_literal_in_place_of_the_column | fixed | its script |
| failed_condition_is_dropped_under_nulls_last | fixed | its script |
| groups_that_collect_values_never_spill | fixed | its script |
| libraries_differ_from_postgresql_15 | fixed | its script |
| scope_check_shows_row_that_view_hides | fixed | its script |
| cut_short_retire_leaves_standby_empty | fixed | its script |
| emptied_node_never_finds_moved_peers | fixed | its script |
| reset_after_write_skips_standby | fixed | its script |
| retired_only_admin_site_goes_on_selling | fixed | its script |
| upgraded_nodes_refuse_their_unchanged_files | fixed | earlier_releases_digest_is_no_edit, which forges the digest and runs no older program |
| copy_refuses_rows_of_table_without_columns | fixed | its script |
| dump_through_pool_lacks_other_ports | fixed | its script |
| each_inserts_every_row_at_every_site | fixed | its script |
| each_updates_moved_row_twice | fixed | its script |
| load_alters_backslashes_on_a_guess | fixed | its script |
| load_drops_lines_in_silence | fixed | its script |
| load_stores_title_and_header_as_rows | fixed | its script |
| load_takes_second_header_for_row | fixed | its script |
| stale_statement_fails_after_bind | fixed | its script |
| J6 | open | It is repeat_gets_no_answer, below |
| J68 | not reached | The review of the thrifty quorum left out five nodes and snapshot installs |
| J71 | not reproduced | Its test, which loses a site at each step of the acceptance, passed ten more times at 6da57b33. control-log.md shows how the old check could raise that alarm |
| J79 | not reproduced | All four staged their fault at the first try, at 6da57b33. They stay in races.txt, each with a deterministic test. uncommitted_pieces_fill_memory must now say OK |
| J82 | not reached | The simulator's check of the standby leaves out changes of the schema and large updates, and SQL clients never await it |
| J84 | not reached | P44's 500 ms grew by a round trip, with no planted mistake for the cap; six of 1,400 seeds in that run stopped at "a block keeps losing" (742ece62 may be the cure) |
| J86 | not reached | Fixes with no directed test: four spins of the leader, a dropped fence, outbidding of a prepared change, a scan beside a dropped table |
| L49 | not reached | Failures that nobody has traced |
| retire_leaves_out_saved_writes_of_cut_off_port, L15, J27 | fixed | its script, now stricter; retire_leaves_lagging_copy_behind_backup. Not for torn, dropped or forked copies, rows of two lost writers, format 10, or a first run without --backup (docs, journal; no script) |
| moved_cluster_never_saves_after_rehearsal, older_copy_saves_after_trim_and_restart | fixed | their scripts |
| later_restore_has_lower_versions, two_restores_of_folder_give_one_version, J33, restore_before_widening_exhausts_sequence | fixed | their scripts |
| L13 | fixed in part | restore_until_a_time_has_later_mistake; an error of up to `every` is open: restore_until_a_time_has_next_moment |
| L14 (positions after a removal) | fixed | no_restore_just_after_removal; after a lost port it takes --without (run by hand) |
| L28 | fixed in part | late_backup_brings_rows_without_ids, restore_confirms_request_that_was_in_doubt. Open: unfinished_restore_takes_writes; ids after `backup --without` not attempted |
| J20 | no fix possible | the existing argument in journal/bugs/backup_has_part_of_lost_members_transaction.md |
| lead: id in doubt is confirmed after a restore | fixed | restore_confirms_request_that_was_in_doubt |
| lead: segment fields lack the gate | not reproduced | they are optional; d253b174 and this program saved in turn to one format-10 backup, and both restored it (by hand) |
| leads: --table with --without, staged #1 files, hard links | fixed | small_faults_of_continuous_backups |
| lead: DeleteObjects unwrap | fixed | stores_answer_ends_node |
| lead: percent in file:// | fixed | unit test in bucket.rs |
| lead: PrivateTmp | fixed by reading | removed from the unit; not run under systemd |
| lead: dropped tables' rows | not reproduced | they are written to the restored store, but were gone from its files at the first compaction |
| J66 | open in part | saved_positions.py covers two lanes and minio; not the simulator, full load or an upgrade |
| seen once | open | a `restore URL` ended with no message; restore_until_gives_ids_again hung for 900 s. Both at a load of about 200; causes unknown |
| large_insert_loses_children_to_its_own_cascade | fixed | its script |
| load_gives_groups_row_to_its_first_member | fixed | its script |
| load_drops_rows_below_marker_as_footer | fixed | its script |
| dumped_sequence_misses_row_moved_from_group | fixed | its script |
| dump_has_default_that_postgresql_cannot_parse | fixed | its script |
| jdbc_cannot_call_function | fixed | its script |
| differences_from_postgresql_regression_suite | fixed | its script |
| feed_key_differs_from_row | fixed | its script, for char(n); numeric(p, s) takes the same path. The interval case is the next line |
| restore_keeps_hole_of_imported_key | fixed | its script: the restore of a folder finds the crossings in the rows |
| block_inherits_compare_and_sets_lease | fixed | Its script |
| group_row_version_misses_other_members_deletion | fixed | Its script. A deletion fences a key that inserts read |
| feed_by_seq_misses_what_takes_no_number, L6 for a bare seq | fixed | A bare `seq` is refused: [its entry](bugs/feed_by_seq_misses_what_takes_no_number.md) |
| plain_booking_waits_after_one_lookup | fixed | Its script, and late_rows.rs. About eight bookings still wait, for the asking port only |
| near_booking_waits_for_far_port | fixed for unchanged rows | Its script. Open: near_booking_of_changed_row_waits_for_far_port |
| late lane just after a failover | fixed | lanes/new_leaders.rs; the case of a table that has just become late is by reading, with no test |
| await_holders and own followers | fixed | awaited_write_skips_own_followers |
| J12 | open | By its description the same wait as L36. The seed was not rerun |
| L29 | fixed | a_pass_that_outlasts_every_leader_still_ends |
| the two weaker tests | fixed | a_retry_that_sells_out_gets_its_fence_with_its_lease_by_default_too; handovers.rs asserts the exact answer |
| restart_amid_store_outage_makes_gap | fixed | tests/defects/backups/restart_amid_store_outage_makes_gap.py: DEFECT on a2fb9647, OK with the fix |
| site_without_backup_goes_unreported | fixed | tests/defects/backups/site_without_backup_goes_unreported.py: DEFECT on a2fb9647, OK with the fix |
| slow_store_goes_unreported | fixed | tests/defects/backups/slow_store_goes_unreported.py: DEFECT on a2fb9647, OK with the fix |
| call_in_written_block_misses_answered_write | fixed | tests/defects/core/call_in_written_block_misses_answered_write.py: DEFECT on a2fb9647, OK with the fix |
| dead_follower_fails_awaited_standby | fixed | tests/defects/core/dead_follower_fails_awaited_standby.py: DEFECT on a2fb9647, OK with the fix |
| new_cursor_is_refused_at_node_behind | fixed | tests/defects/core/new_cursor_is_refused_at_node_behind.py: DEFECT on a2fb9647, OK with the fix |
| second_member_closes_group_row_unawaited | fixed | tests/defects/core/second_member_closes_group_row_unawaited.py: DEFECT on a2fb9647, OK with the fix |
| true_seq_is_called_another_history | fixed | tests/defects/core/true_seq_is_called_another_history.py: DEFECT on a2fb9647, OK with the fix |
| ecdsa_sha512_certificate_shuts_tools_out | fixed | tests/defects/guards/ecdsa_sha512_certificate_shuts_tools_out.py: DEFECT on a2fb9647, OK with the fix |
| rotation_shows_healthy_sites_as_down | fixed | tests/defects/guards/rotation_shows_healthy_sites_as_down.py: DEFECT on a2fb9647, OK with the fix |
| J13 | fixed | lying_node_stops_other_sites: claims need the writer's stamp (format 11, with certificates). A sibling is open: lying_node_stops_new_leader |
| J3 | fixed | uncommitted_pieces_fill_memory: a holder bounds each writer's open pieces by its own budget (at least 320 MiB) |
| L32 | open | Pieces and the false claim are fixed, as J3 and J13. So are [forged relays](relayed-streams.md), with TLS. Open: lying_node_stops_new_leader. A larger writer now stalls a small holder's copies, where it overfilled it |
| J54 | open | Not worked on. The reseed's overflow costs only time; the slow joins are speed work |
| L41 | fixed | Earlier; promoted_session_needs_no_certificate was run again |
| J57 | open | The promoted role is fixed (L41). Outside `deploy` there are no administrators' certificates, and a password alone cannot be enough: node_repeats_administrators_login.md. No script |
| L42 | no fix possible | The client chooses what it tells a node that runs the attacker's code. Under `deploy` that password alone opens nothing: node_repeats_administrators_login says OK |
| L46 | fixed | a_large_write_and_a_change_are_audited_once_before_they_commit; also a kill between commit and answer, before and after |
| J14, L33 | open | several_roles_keep_large_statements_waiting is an expected failure again, and P8 and P64 have their old words. No new attempt beyond the three in its entry |
| J19, L43 | no fix possible | A login cannot be told from a guess before it is checked. wrong_passwords_lock_out_user is an expected failure again, and P109 has its old words |
| J58 | open | one_role_holds_memory_for_messages (10 MB is refused; 1 MB passes beside two hostile roles). Two roles with 12 long reads each: not reproduced, a third's took 0.4 s. Unfinished logins: not tried |
| L40 | open | small_node_passes_its_budget: 337 MiB on a budget of 128 |
| J48 | open | The floors are small_node_passes_its_budget. Binary COPY and parameters held twice: not tried |
| L44 | fixed | fast_clock_moves_time_for_good: DEFECT on 9dc97aed, OK with the fix |
| L53 | open | The view is fixed: the_grantees_of_a_definer_function_follow_a_view_that_it_reads. The foreign key is open: new_copy_needs_validate_constraint |
| L55 | no fix possible | A port that is cut off must go on serving reads, and no news of a revocation can reach it. By argument only |
| each_limit_picks_other_rows_at_each_site, each_deletes_row_that_another_part_orphaned, each_picks_owner_by_clock_in_condition, each_computes_shared_random_value_at_each_site | fixed | their scripts |
| view_computes_value_before_its_guard, function_on_view_does_not_narrow_owners | fixed | their scripts; the second only for a role that may read the view's tables |
| J22, L51 | fixed in part | loop_fails_on_row_it_never_reaches and cursor_and_record_errors_differ are fixed; planned_constants_do_not_fail is open |
| next_heir_confirms_request_in_doubt | fixed | tests/defects/takeover/next_heir_confirms_request_in_doubt.py |
| handed_over_request_repeats_after_groups_loss | fixed | tests/defects/takeover/handed_over_request_repeats_after_groups_loss.py |
| backup_forgets_requests_known_by_receipt | fixed | tests/defects/backups/backup_forgets_requests_known_by_receipt.py |
| backup_without_port_forgets_its_group_requests | fixed | tests/defects/backups/backup_without_port_forgets_its_group_requests.py |
| retired_port_spoils_restore | fixed | tests/defects/backups/retired_port_spoils_restore.py |
| L17 and J63: an id in a parameter | fixed | tests/defects/sessions/id_in_parameter_comes_too_late.py. No fix possible for a client that waits before it binds: it has sent no id |
| J63: 55T06 after a migration | not reproduced | tests/defects/sessions/repeat_differs_in_delivery_and_types.py passes before and after |
| J35 | no fix possible | journal/bugs/other_block_is_told_it_committed.md: so far it is the same bytes as a true repeat |
| repeat_gets_no_answer, the rest of L17 | open | cases 1 to 3 have no fix; longer kept answers were not attempted (journal/bugs/repeat_gets_no_answer.md). Still in open.txt |
| J15 | fixed | long_waits::those_that_come_later_do_not_overtake_it |
| J16 | fixed | long_waits::those_among_them_that_need_no_other_site_commit: 60 s to 5 s. The 15 s still start anew in a queue that moves |
| J17 | fixed | long_waits::changes_that_cannot_commit_give_each_other_no_more_time (within 4 s) |
| J18, L35 | no fix possible | for a large write, a unique index and a moving queue of DDL: waits_outlast_two_seconds, in open.txt. The rest is J15 to J17 |
| J83 | fixed | only P50 (old words) and `Mix::staged_wait` (deleted) |
| J7 | open | J16's fix also covers a wait for a stalled clock; its seeds were not rerun at their commits |
| J9 | open | the check's mend was brought over from the shelved work; its seed was not rerun at its commit |
| J10 | open | a --carry seed of the same look (960051550) is traced and fixed; seed 1766 was not rerun |
| J11, J76, J49 | open | not tried. J49 has its own row |
| J72 | open | the simulator now gathers only once the heir's leader has a view; its seeds were not rerun |
| J73 | fixed | the check's error; --retire 960030999 fails on the shelved work and passes there with the mend |
| J74, the 28 seeds | open | all 28 repeat on the shelved work. 14 are traced and pass there with fixes; 14 cost only time: journal/last-seeds.md |
| the seven panics | fixed | the simulator's own; journal/bugs/simulator_panics_after_a_failure.md |
| seeds 876, 731 | not reproduced | both pass. 876 was traced earlier (the check); 731 was not traced |
| J75 | open | many_ports passes; another order of draws was not tried |
| lead: the simulator trusts the product's account of a loss | open | in part: check_before_loss. `is_clean` after the loss, and the standby check's gaps, are left |
| J59 | open | new key with an eager peer fixed (lanes::leases::..._needs_no_new_fence); the large COMMIT and the index's entry are left |
| L31 | fixed | one_full_disk_stops_site; its journal entry has the case of a hung disk that is left |
| L34, J53 (looping write) | no fix possible | long_write_is_refused_at_busy_site, in open.txt. J53's hot counter was not tried |
| J28, L26 (sales) | fixed | retired_port_believes_no_survivor.py, seen to fail before. Needs format 11 and secrets.pub. A port that reaches nobody: no fix possible |
| L24 | fixed | forgotten_lost_member_loses_write.py, seen to fail before |
| L19 | fixed | retired_standby_leaves_port_unprotected.py, seen to fail before. A ward that is itself the heir only gets a warning. One copy until the fill ends: no fix possible, argued in its journal entry |
| L25, J29 | fixed | rolled_back_site_serves_before_asking.py, seen to fail before. While cut off: no fix possible |
| hung_node_denies_holding_gathered_copy | fixed | unit test an_earlier_view_calls_a_replaced_copy_withheld_... (replica.rs); not run without the fix, and the old seed was not rerun |
| emptied_site_takes_new_format | fixed | its script, taken out of open.txt |
| L9, J39 | fixed | unit test all_the_other_sites_decide_in_place_of_an_only_voter_that_is_lost; never staged on a real old folder |
| L37, J43 | not reproduced; rest no fix possible | joining_site_is_lost_too_at_switch.py: naming both sites ends it. With fewer than half left: argued in removal_waits_for_joining_site.md |
| J51 | not reproduced | two deployed operator folders, with and without an undo (two_joining_sites_get_one_id.md) |
| J21 | no fix possible | argument in lost_port_raises_numbers.md; P22, P29, P30 have their old words; expected failure in open.txt |
| L54, L56 | no fix possible | journal/what-no-design-survives.md |
| J42 | not reproduced | idle_site_and_its_remover_are_lost.py: naming both retires them, with all rows |
| J8 | open | not traced; its seed holds only at 7c3033ae |
| leads on placement | open | the admin-site lead is fixed with J28; the rest were not tried |
| staging of the five tests | fixed | sides take turns (journal/taking-turns.md); the four scripts passed 3 of 3 rounds pinned to two cores, the Rust test ran once |
| old_cursor_is_taken_at_cut_off_holder | fixed | its script; the fix that caused it is undone |
| own_site_is_warned_of_before_upgrade | fixed | by hand only: needs d253b174's program |
| feed_key_changes_spelling_midway | fixed | its script, also with d253b174's program; `a_cursor_ends_exactly_when_its_keys_are_spelt_otherwise` |
| each_is_half_done_during_upgrade | fixed | its script, where a search path makes the verdicts differ; the first script passes with d253b174's program |
| view_hands_hidden_rows_to_function_again, join_tests_condition_on_rows_that_match_nothing, each_still_draws_samples_at_each_site | fixed | their scripts |
| last_writes_undo_mend | fixed | backups/last_writes_undo_mend.py |
| rewrite_drops_last_writes | fixed | backups/rewrite_drops_last_writes.py: the command refuses, the repeat gets 55T07 |
| restore_until_gives_ids_again's hang | not reproduced | B-1 got SIGTERM or SIGINT from an unknown sender during `apply`, which had no limit and now has one; 32 runs passed |
| advised acceptance lacks --backup | fixed | backups/retire_leaves_out_saved_writes_of_cut_off_port.py |
| disk_from_first_start_serves_empty | fixed | tests/defects/disks/disk_from_first_start_serves_empty.py |
| holder_ignores_site_on_older_term | fixed | tests/defects/disks/holder_ignores_site_on_older_term.py |
| lead: a stamp erased by a synthetic Receive | fixed | unit test the_stamp_of_a_reseed_stays_until_the_writer_sends_another; not shown on real nodes |
| lead: an audit line for rows that were rolled back | fixed | what_a_savepoint_has_undone_is_not_audited_as_about_to_commit |
| backup_without_port_leaves_out_its_copies, L10 | fixed | its script; half_reseeded_copy_keeps_out_saved_writes; the_last_survivor_can_be_backed_up_... in sessions/retirement.rs |
| retire --backup URL: two lost writers | fixed | two_lost_members_lose_saved_writes, member_lost_amid_gathering_loses_saved_writes |
| retire --backup URL: a copy being reseeded, dropped or filled | fixed in part | half_reseeded_copy_keeps_out_saved_writes, dropped_copy_keeps_out_saved_writes. Filled: allowed, not tried. Open with no script: a dropped copy that the port had stopped sending to; a fork |
| lead: a mend is overwritten if the lost port's clock was ahead | fixed | mend_loses_to_port_whose_clock_was_ahead. Before the fix it failed on a second bug (a closed copy taken for open), also fixed |
| a request again after `restore URL --without` | fixed | request_repeats_after_restore_without_its_port |
| unfinished_restore_takes_writes, L28 | fixed | its script |
| restore_until_a_time_has_next_moment, L13 | fixed | its script; restore_until_a_time_is_not_that_time_under_load. Format 10 has no dates, and is as before, with a warning |
| restore_amid_handover_lacks_copies | fixed | its script |
| saved_positions.py in a folder: the silent end | not reproduced | two runs of 100 of 100, at a load of about 200; `down` checks start times, so it is no reused pid |
| J47 | fixed | restore_holds_a_catching_up_in_memory (331 MB to 39 MB), pruning_holds_every_name_in_memory (+57 MB to +2 MB for 200,000 names) |
| earlier_imported_key_lets_parent_go | fixed | From format 11 on. Its script, `surveyed_key_stops_plain_deletes`, and by hand a cluster upgraded from d253b174 |
| feed_key_loses_units_of_interval | fixed | From format 11 on. Its script and `feed_hides_new_spelling_of_key` |
| dumped_sequence_misses_values_kept_elsewhere | fixed | From format 11 on. Its script and `dumped_sequence_misses_values_in_no_row` |
| new_cursor_is_refused_at_node_behind | fixed | Its script and `heirs_cursor_is_refused_at_node_behind`. By reading, a table from before format 11 can still be refused at a node that is behind a loss or the upgrade |
| new_tables_cursor_is_refused_at_node_behind | fixed | Its script |
| each_is_refused_when_resumed_after_upgrade | fixed | Its script. No fix is possible for a run that only the earlier release judged: see the journal |
| L48 | no fix possible | Tried: a block refused with 40001 keeps no setval. Keeping it would break "a refusal has no effect" and P136; keeping one that goes back behind others' draws would break P89 |
| L57 | fixed | `backup_loses_bits_of_nan` |
| new_copy_needs_validate_constraint | open | No code tried. Without a copy of the children either the insert or the parent's delete must be refused: see the journal |
| lead: GRANT USAGE TO PUBLIC in dumps | not reproduced | The line appears, and is true: every role may use every schema (docs/roles.md), `has_schema_privilege` agrees, and REVOKE gets 0A000. Without it roles would lose access in PostgreSQL |
| L27, exact_reader_misses_write_behind_fast_clock | fixed while the writer answers | Its script; `an_exact_reader_allows_for_a_writer_whose_clock_is_ahead`. Open by reading, no script: differing clocks plus a silent writer, a floor ahead of the present, or a holder left behind. `max_lag = 0` still goes by clocks (X17) |
| J34 (wrong majority) | fixed | `a_wrong_member_and_one_that_was_rebuilt_from_it_do_not_outvote_the_third` (simulator only) |
| J34 (the rest) | open | Wrong rows answer until compared (X12); schemas are not compared between sites. Not worked on |
| lost_members_deletion_stops_all_inserts | fixed | Its script, now staged by state, on a table that has had a deletion. Not for a fence over more than a page of rows |
| lost_members_first_deletion_stops_all_inserts | no fix possible | The old script's case. A52 demands 1 if the deletion did not commit and more if it did |
| near_booking_of_changed_row_waits_for_far_port | open | No code tried. With one lane, either it or the next plain booking waits for the far port: see its journal entry |
| `orm` median 25 to 153 ms | explained | It selects a partner's `free`, so it is an exact reader: journal/cost-of-the-fixes.md |
| J44, new_leader_cannot_replan_while_carrying | fixed | Its script. Not if the leader is lost before it has suspended the peer |
| L36, J62 (late commit), wait_for_holders_overruns_timeout | open | No code tried. Each fix breaks P26 or C69: see its journal entry |
| J52, new_leader_warns_of_holders_that_have_write | fixed | Its script; `a_new_leader_warns_of_no_holder_that_has_the_write`. The own site is still awaited and named if the old leader has stopped |
| J62 (a prepared change's deadline under a new leader) | fixed | `it_does_so_under_a_new_leader_too` |
| last_try_lacks_fence_for_locked_row (new; seed 17) | fixed | `a_last_try_gets_the_fence_for_a_row_that_it_has_only_locked` |
| dump_forgets_retired_ports_values_after_restore | fixed | its script: folder, continuous backup, and a second restore |
| dump_sets_sequence_out_of_bounds | fixed | its script |
| survey_stops_third_ports_deletes | fixed | its script; beyond 1,024 missing ids a port may still be named needlessly (journal) |
| swapped_tables_cursor_is_refused_at_node_behind | fixed | its script |
| a format 10 backup with a NaN does not restore on d253b174 | fixed | `a_backup_spells_out_a_nan_only_once_no_node_can_go_back`; the bits are kept from format 11 on |
| note_of_counter_copies_the_schema | fixed | `a_note_of_a_counter_leaves_the_schema_where_it_is`; the remaining cost is in the journal |
| member_rebuilt_from_log_makes_wrong_majority | fixed | its script; a cached log entry is checked before it is sent |
| reseeded_holder_reuses_versions | fixed | `tests/defects/disks/reseeded_holder_reuses_versions.py` |
| rolled_back_holder_lacks_filled_rows | fixed | `tests/defects/disks/rolled_back_holder_lacks_filled_rows.py` |
| rolled_back_holder_never_gets_schema | fixed | `tests/defects/disks/rolled_back_holder_never_gets_schema.py` |
| rolled_back_holder_stays_on_old_placement | fixed | `tests/defects/disks/rolled_back_holder_stays_on_old_placement.py` |
| rolled_back_holder_is_overlooked_by_heir | fixed | `tests/defects/disks/rolled_back_holder_is_overlooked_by_heir.py` |
| refused_retire_leaves_heir_appointed | fixed | `tests/defects/takeover/refused_retire_leaves_heir_appointed.py` |
| second_heir_splits_admin_sites | fixed | `tests/defects/takeover/second_heir_splits_admin_sites.py` |
| resumed_machine_ends_its_replacement | fixed | `tests/defects/disks/resumed_machine_ends_its_replacement.py` |
| relay_test_alters_the_relays_own_field | fixed | The test was wrong: it flipped Detoured::format, which relays write. nothing_that_a_relay_has_altered_is_taken_in |
| J70 | not reproduced | Of 128 stale bookings under faults, none sold a slot: bugs/bench_counts_stale_plans_in_blocks.md |
| J81 | open | carried.py accepts 55T03 only for the retired port's rows. The replay's excuse for advisory locks is left |
| J85 | open | The simulator draws the real 4 ms. Seeds with five sites or more still have the pace of many |
| J87 | fixed | Both records are corrected |
| J80 | open | New scripts use the defaults. Five targets of Rust tests were run under the default scope: 47 passed, and 13 failed, ten of them visibly by a rightful 55T03. The harness is unchanged |
| J69 | not reproduced | An independent test of the operator's tools found nothing in `suspend` or rotation, in 94 random runs. The ledger has no check of its own |
| J67 | open | Independent tests lost several ports, and one amid an addition, on real nodes. Their finds have their own rows. Older folders in mid-change were not tried |
| each_moves_rows_by_cast_of_owner, each_reads_feed_of_written_table, each_samples_by_clock_without_limit, each_samples_by_clock_from_outer_query, each_refuses_ranking_beside_now, each_draws_shared_id_at_each_site | fixed | their scripts |
| load_cannot_move_sequence_at_plain_site, load_sends_children_before_parents, load_stores_blank_lines_of_one_column | fixed | their scripts |
| set_config_in_with_is_dropped_in_silence, aggregates_and_empty_paths_differ, failed_portal_takes_back_earlier_answer | fixed | their scripts |
| float_prints_other_last_digit, view_only_role_is_refused_for_port | fixed in part | The floats are fixed. The refusal stays, and is wider, as the price of closing hidden_row_that_names_absent_port_shows |
| seeds 970001908, 970002298 and 970004534 | open | last-seeds.md; they cost only time |
| J5, J38 | open | Reproduced with three nodes on one core (journal/overload-on-one-core.md). Four causes fixed: free_rows_hold_the_clock, refusals_starve_accepted_work, overloaded_leader_hands_over, starved_probe_refuses_request (unit tests). It recovers in 2 to 6 s. Left: overloaded_site_gets_others_refused, in open.txt |
| J40, J41, J50 | open | 55T01 and 55T02 with no fault were reproduced under overload: overloaded_site_gets_others_refused. The first setups were not rerun |
| J46, L50 | open | Not tried. No script |
| J64 | open | The busy machine was not tried |
| private_batch_waits_for_slow_peer | fixed | its script |
| block_without_turn_keeps_losing, L52 | open | Large and long blocks are fixed (large_block_keeps_losing). The script now has a block with DDL; the journal says why that stays |
| J49 | open | New script slow_store_keeps_the_lead; the journal says why the simple fix fails. The rebuilding node was not tried |
| one_role_holds_memory_for_messages, small_node_passes_its_budget | open | Not tried |
| L30 | open | No script: 30,000 TRUNCATEs, meant to show it in RSS, did not end in 200 s |
| L39, J56 | open | Not tried. No script |
| group_is_open_beside_further_copy | fixed | script of that name |
| backup_without_slow_port_fails | fixed | script of that name; the last attempt leaves out a moving copy |
| closed_table_gaps | fixed | unfinished_restore_takes_writes.py |
| time_amid_ddl_holds_whole_history | fixed | script of that name |
| request_repeats_on_rows_from_format_10 | fixed, but for the first day after a migration | [its entry](bugs/request_repeats_on_rows_from_format_10.md) |
| second_loss_drops_first_ports_backup | fixed | tests/defects/backups/second_loss_drops_first_ports_backup.py; see journal/bugs/second_loss_drops_first_ports_backup.md |
| second_loss_leaves_out_first_ports_ids | fixed | tests/defects/backups/second_loss_leaves_out_first_ports_ids.py; see journal/bugs/second_loss_leaves_out_first_ports_ids.md |
| late_last_writes_are_left_out | fixed | tests/defects/backups/late_last_writes_are_left_out.py; see journal/bugs/late_last_writes_are_left_out.md |
| loss_amid_handover_drops_saved_writes | fixed | tests/defects/backups/loss_amid_handover_drops_saved_writes.py; see journal/bugs/loss_amid_handover_drops_saved_writes.md |
| wide_last_write_stops_retire | fixed | tests/defects/backups/wide_last_write_stops_retire.py; see journal/bugs/wide_last_write_stops_retire.md |
| url_after_folder_loads_rows_without_ids | fixed | tests/defects/backups/url_after_folder_loads_rows_without_ids.py; see journal/bugs/url_after_folder_loads_rows_without_ids.md |
| mend_drops_write_whose_id_is_confirmed | fixed | tests/defects/backups/mend_drops_write_whose_id_is_confirmed.py; see journal/bugs/mend_drops_write_whose_id_is_confirmed.md |
| last_writes_leave_orphans | fixed | tests/defects/backups/last_writes_leave_orphans.py; see journal/bugs/last_writes_leave_orphans.md |
| ids_outlive_abandoned_backup | fixed | tests/defects/backups/ids_outlive_abandoned_backup.py; see journal/bugs/ids_outlive_abandoned_backup.md |
| pruned_backup_drops_last_deletions | fixed | tests/defects/backups/pruned_backup_drops_last_deletions.py; see journal/bugs/pruned_backup_drops_last_deletions.md |
| joining_port_blocks_retire_with_backup | fixed | tests/defects/backups/joining_port_blocks_retire_with_backup.py; see journal/bugs/joining_port_blocks_retire_with_backup.md |
| lead: deletions in a gap of the backup | fixed | same path as pruned_backup_drops_last_deletions; a real gap was not staged |
| lead: only C named, B's last writes left out | fixed | every site gathered together is extracted; tested for ids (second_loss_leaves_out_first_ports_ids), and for last writes only after the gathering (second_loss_loads_each_backup_once) |
| repeat_overtakes_handover_to_cut_off_heir | fixed | takeover/ script of that name, restaged by turns |
| early_repeat_at_heir_doubles_group_write | fixed | takeover/ script. A repeat that conflicts in no row can still overtake a first try in flight; see its journal entry |
| old_disk_ignores_added_port | fixed | disks/ script |
| old_disk_does_not_ask_added_holder | fixed | disks/ script |
| accepted_loss_leaves_gap_in_copy | fixed | By the fix of rolled_back_holder_skips_updates; disks/ script kept |
| port_added_again_on_empty_disks_hangs | fixed | placement/ script |
| repeat_of_restored_id_awaits_absent_standby | fixed | takeover/ script |
| awaited_repeat_needs_unrelated_port | fixed | takeover/ script |
| awaited_sale_waits_for_standbys_other_copies | fixed | takeover/ script. Answers that wait across a change of leader still go by the standby's reads |
| rolled_back_holder_skips_updates (new: wrong answer) | fixed in format 11 | its script; a_holder_that_has_gone_back_gets_again_what_it_had_confirmed. In format 10 the copy stands still |
| accepted_loss_stops_site_for_good, L11, J2 | no fix possible in general | A holder has only its part of each transaction; argument in its entry. No new build tried. Script stays in open.txt |
| site_on_older_term_stays_cut_off | fixed | its script. By reading, a fill or reseed begun by a lost term still waits |
| only_admin_sites_loss_needs_restarts, L38 | fixed | its script; lost_port.rs. Needs format 11 and secrets.pub |
| old_machine_evicts_its_replacement, L45 | fixed | its script, which now also requires that the old process ends |
| lying_node_stops_new_leader | open | no fix built; why in its entry |
| lead: a relay lowers a detour's format | fixed | a_program_opens_only_what_was_sealed_in_a_format_that_it_knows |
| J30 | not reproduced | fixed earlier by receipts: repeat_at_heir_doubles_surviving_effect (no standby) says OK |
| L26 (replaced rows) | fixed for lazy copies | a_holder_that_is_removed_while_it_runs_misses_no_answered_replan |
| L26 (own rows, eager copies, logins) | no fix possible | a cut-off port must go on (P46); removed_holder_books_on_replaced_row.md |
| L26 (advisory locks) | open | Fixed for a port that restarts. retired_port_that_never_stopped_goes_on is in open.txt; a lease would take locks away in an ordinary outage |
| J55 | open | rotation_keeps_change_from_site, in open.txt; designed, not built |
| leads on placement | open | TRUNCATE at the heir of the only admin site works (by hand). The rest were not tried |
| version_repeats_under_later_primary_key | fixed | its script, and later_key_differs_from_declared_key; from format 11 |
| version_repeats_when_row_changes_owner | fixed | its script; from format 11 |
| feed_key_is_not_later_primary_key | fixed | its script, and later_key_differs_from_declared_key; from format 11. A corner for readers from 0 or a seq is added to feed_by_seq_misses_what_takes_no_number |
| jdbc_splits_request_from_its_id | fixed | its script, for simple mode: queries within 1 s behind a refused id are refused |
| jdbc_batch_outruns_its_id | fixed in part | [its entry](bugs/jdbc_batch_outruns_its_id.md); the README has the forms that are left |
| given_id_repeats_version_at_other_owner | fixed | `_version` is refused while the option is on, and raised after it: [its entry](bugs/given_id_repeats_version_at_other_owner.md) |
| scope_lifts_what_view_and_definer_guard | fixed | its script; 42501 |
| conflict_target_and_sequence_pass_unchecked | fixed | its script, and a_finished_portal_keeps_the_tag_of_its_command |
| dump_makes_second_identity_of_owned_sequence, sequence_owned_across_schemas_spoils_dump, pg_dump_refuses_union_view_after_added_column | fixed | their scripts |
| seed 980004668 | fixed | the check's error: check_keeps_write_that_only_undone_copy_got |
| leads: `import` of the highest int4 id exhausts the sequence; a dumped counter after INCREMENT and MAXVALUE were changed | open | each seen by an independent test of clients, with no script |
| two_right_statements_are_refused (J65) | fixed | its script, schema_changes_under_open_cursor.py, sessions/early_draws.rs |
| each_samples_by_clock_in_other_shapes | fixed | its script, with four more shapes. All parts now read one time, which closes the rest |
| refused_id_stops_shared_connection_for_good | fixed | its script |
| other_request_at_member_is_told_it_ran | fixed | the same bug as long_request_takes_other_sites_id; its script passes with that fix |
| cursor_and_record_errors_differ | fixed | [its entry](bugs/cursor_and_record_errors_differ.md) |
| hidden_row_that_names_absent_port_shows | fixed | [its entry](bugs/hidden_row_that_names_absent_port_shows.md) |
| flat_union_of_64_is_too_complex | open | new; its script; no fix built |
| new_copy_needs_validate_constraint, one_role_holds_memory_for_messages | open | their scripts; no new attempt |
| lead: dumped counter after INCREMENT and MAXVALUE were changed | fixed | dumped_sequence_is_behind_after_new_increment.py |
| `each` takes the clock through an argument or a column | fixed | each_takes_clock_at_second_hand.py. All parts now read one time, which closes the other shapes |
| lead: `import` of the highest int4 id exhausts the sequence | not a bug | it repeats, but no int4 follows that id, and the error says how to widen the sequence |
| max_lag_zero_misses_write_behind_fast_clock | fixed | its script, and later_query_misses_write_behind_fast_clock |
| later_query_misses_write_behind_fast_clock | fixed | [its entry](bugs/later_query_misses_write_behind_fast_clock.md) |
| exact_reader_misses_write_at_handover | fixed | its script |
| exact_reader_misses_write_of_silent_writer | fixed | its script; eager and carried copies [from format 12](freshness-as-a-rule.md#what-replaced-the-clocks) |
| slow_uplink_stops_plain_bookings | no fix possible | the argument in its journal entry |
| fast_clock_moves_time_for_good | fixed | its script |
| lock_holder_misses_earlier_holders_commit | fixed | its script |
| locking_function_finds_nothing_on_old_view | fixed | its script |
| set_constraints_fails_on_old_view | fixed | its script |
| write_in_block_is_refused_for_scope_on_old_view | fixed | its script |
| A site that has lost updates of an eager copy answers with the old rows (now `rolled_back_holder_reads_stale_eager_copy`) | fixed | Its script: DEFECT before, OK after, also with `lazy` |
| `old_disk_and_file_ignore_added_port` | fixed | Its script, also with TLS. With a third port that the site knows, it was not reproduced |
| `old_disk_serves_under_old_schema` (new) | fixed | Its script: DEFECT before, OK after |
| `holder_rolled_back_soon_after_handover_keeps_gap` (new) | fixed | Its script |
| `rolled_back_holder_feed_skips_inherited_changes` (new) | fixed | Its script |
| `rolled_back_standby_lacks_request_ids` (new) | fixed | Its script |
| `unfilled_copy_keeps_out_backup` (new) | fixed | Its script, also with `url`. By reading, a copy with part of a fill or reseed still counts as torn, and keeps a backup's folder out |
| `rolled_back_survivor_blocks_lost_ports_backup` (new) | fixed | Its script. A survivor that may have written the rows must still catch up |
| `rolled_back_site_saves_no_more` (new, the rest of that) | fixed | [its entry](bugs/rolled_back_site_saves_no_more.md) |
| `feed_hides_change_of_key_before_its_commit` (was part of `feed_by_seq_misses_what_takes_no_number`) | fixed | Its script: DEFECT before, OK after |
| The rest of `feed_by_seq_misses_what_takes_no_number` | fixed | A bare `seq` is refused: [its entry](bugs/feed_by_seq_misses_what_takes_no_number.md) |
| `accepted_loss_stops_site_for_good` | open | No new attempt. Its journal entry has a failed one, and why a site cannot go on by itself |
| `rotation_keeps_change_from_site` | open | Not attempted: it needs a new signed digest of the control log |
| `retire_stops_at_array_foreign_key` (new) | fixed | Its script says OK |
| `only_folder_is_taken_for_another` (new) | open | Not attempted. Script and journal entry |
| `preview_promises_copy_that_is_empty` (new) | fixed | [its entry](bugs/preview_promises_copy_that_is_empty.md) |
| old_id_is_confirmed_without_its_rows | fixed | its script, which fails without the fix |
| lost_heir_keeps_out_rest_of_table | fixed | its script, which fails without the fix |
| retire_opens_orphans | fixed | its script, which fails without the fix |
| second_loss_in_format_10_skips_backup | fixed | its script, which fails without the fix |
| third_loss_keeps_out_groups_saved_writes | fixed | its script, which fails without the fix |
| third_loss_after_copy_was_taken_back | fixed | its script, which fails without the fix |
| outrun_dropped_copy_keeps_out_saved_writes | fixed | its script, which fails without the fix |
| dotted_table_is_left_out_of_retire | fixed | its script, which fails without the fix |
| lost_heir_takes_last_writes_along | fixed | its script, which fails without the fix |
| lost_heirs_progress_blocks_reload | fixed | its script, which fails without the fix |
| lost_heirs_mends_are_no_mends | fixed | its script, which fails without the fix |
| heir_lost_amid_gathering_drops_saved_writes | fixed | its script, which fails without the fix |
| heir_without_parents_cannot_load_children | fixed | its script; in format 11 only |
| accept_from_other_folder_undoes_deletion | fixed | its script; the other folder is refused |
| manual_restores_node_into_wrong_folder | fixed | the manual; its script follows it |
| backup_prefers_dropped_copy (04c2e82b) | fixed | a simulator test in dropped_copies.rs, which fails with the change taken out |
| forked_copies_keep_out_saved_writes | fixed by a refusal | [its entry](bugs/forked_copies_keep_out_saved_writes.md) |
| an id without provenance at an heir with a node of d253b174, or beside a copy that lags since before that id | fixed in part | `retire` refuses format 10. The lagging copy is open, by reading: "Left" in old_id_is_confirmed_without_its_rows.md |
| a folder backup made by an heir that had loaded part of a table | fixed by a refusal | [its entry](bugs/heirs_folder_lacks_rows_yet_to_be_loaded.md) |
| third_try_is_refused_at_busy_site | fixed | its script; simulator `a_long_last_try_that_holds_up_many_commits_without_the_site` |
| caught_error_costs_block_its_turn | fixed | its script |
| long_block_turn_misses_its_row | fixed | its script |
| given_id_repeats_version_at_other_owner, within a site or at a holder | fixed | `given_id_ignores_known_deletion.py` |
| given_id_repeats_version_at_other_owner, at a site with no copy or cut off | fixed | `_version` is refused while the option is on, and raised after it: [its entry](bugs/given_id_repeats_version_at_other_owner.md) |
| given_id_repeats_version_at_other_owner, from a sequence after the option is off, or across unequal floors | not checked again | the rise of the versions may close it; not staged |
| long_request_takes_other_sites_id (also other_request_at_member_is_told_it_ran) | fixed | its script |
| rewrite_lowers_versions_of_long_insert | fixed | its script |
| early_repeat_of_block_commits_as_sold_out | fixed | its script |
| refusal_under_savepoint_forgets_standby | fixed | its script |
| moved_row_repeats_version_after_second_loss | fixed | its script |
| seeds 970002298, 970004534 | not reproduced | both pass before these fixes, as does a directed script; the suspected cause is unchanged (`journal/last-seeds.md`) |
| block_without_turn_keeps_losing | open | narrowed for rows that are only read; DDL and blocks that outlast a turn are as before |
| function_is_shown_value_that_view_masks | fixed | its script; the fix of view_only_role_is_refused_for_port that caused it is undone |
| retire_turns_off_accepts_ids, fruitless_block_commits_under_used_id | fixed | their scripts |
| retired_port_sells_after_rotation | fixed | its script |
| rolled_back_holder_keeps_out_saved_writes, each_takes_owner_from_clock_in_from | fixed | their scripts |
| each_refuses_price_as_of_now | fixed | [its entry](bugs/each_refuses_price_as_of_now.md) |
| copy_refuses_bad_option_with_other_code | open | [its entry](bugs/copy_refuses_bad_option_with_other_code.md) |
