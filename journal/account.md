# The account of known faults

Independent reviews of `d253b174` listed scripts, what the journal left open (J), what the manual excused (L), and leads. This is where each stands.
A lead that is not here has not been reached. Where two rows name one item, each speaks of its own part.

| item | state | evidence, or what it is |
| --- | --- | --- |
| survivors_gap_blocks_lost_ports_backup | fixed | its script |
| restore_into_store_outage_opens_unaccepted_rows | fixed | its script, now also with a later group and a restart in the outage |
| lagging_holder_makes_retire_drop_saved_request_ids | fixed | by e60e9bc5; its script says OK |
| gap_after_leaving_group_is_never_closed | fixed | by a1a06657; its script says OK |
| restore_until_gives_ids_again, L12 | fixed | its script (3 sites, falling sequence, setval, DROP, later site) |
| design 1 (one rule) | fixed in part | status_calls_saved_what_restore_refuses: a site's status goes by the restore's `Inventory::thread`. The cross-site `cover_former_owners` is not in it |
| design 2, J24 | fixed | damaged_base_blocks_restore_from_sound_one: part, manifest, pruning, retire |
| J23, L14 (copies) | fixed in part | copy_saves_over_backup_of_stopped_cluster. An up-to-date copy cannot be told from a move; a whole-disk clone is not noticed |
| L14 (positions between a removal and the next bases) | open | not attempted; no script |
| J33 | fixed for URL | two_restores_give_one_version. FOLDER is open: two_restores_of_folder_give_one_version |
| L15, J27 | open | retire_leaves_out_saved_writes_of_cut_off_port; no fix tried |
| L16 | fixed | earlier; retire_leaves_encrypted_rows_in_the_clear says OK |
| J26 | fixed | earlier; by reading, `--check` says "undamaged, but incomplete" |
| J25 | fixed | by c7c899aa, going by its script cut_short_retire_leaves_standby_empty |
| L13, L28, J20, J47, J66 | open | not attempted; no new scripts |
| time limits on a folder's listings | fixed | unit test in bucket.rs. Opening the folder has no limit |
| lead: full store; uploads limited to 30 s | fixed | base_never_ends_in_full_or_slow_store |
| lead: `up` exited 1 after `restore --no-start` | fixed by reading | the ports' reservation was dropped before the claim counted; no test hits the window |
| lead: base older than its chain after a change of leader | fixed by reading | the proof rejects such a base; not staged |
| lead: joining port undone and added again never saves | not reproduced | a port held at `announce` saved nothing in 30 s: it has no view until the change has settled (`Node::is_serving`), and then there is no undo |
| leads: `--table` with `--without`, dropped tables' rows, staged `#1` files, DeleteObjects unwrap, percent in file://, PrivateTmp, hard links | open | not attempted |
| for_update_shows_commit_that_is_lost, L8, J31 | fixed | Path deleted. Script OK; hot_sessions/handovers.rs |
| write_in_block_misses_answered_write | fixed | Script OK |
| new_row_version_misses_earlier_deletion | fixed | Script OK; promises/versions.rs; the simulator reruns reused short runs |
| group_row_version_misses_other_members_deletion (new) | open | Script in open.txt. No fix tried |
| booking_uses_late_row_after_its_closing, L1, J60 | fixed, but for one gap (open) | Script OK; replaced_plans/late_rows.rs. Gap: late lane, a round trip after the writer's failover; by reading, no script |
| L27 | open, partly fixed | Writers allow for the measured lead (late_rows.rs). Asymmetric links, clock jumps, 6 s of silence and max_lag = 0 remain; no script |
| J34, L29, L55, point 7's seeds | open | Not worked on |
| ff8b3157 (copy changing its kind) | fixed | Both tests pass, and both fail with the fix switched off |
| failover_to_older_file_stops_backup | fixed | its script. The log carries backup, await_holders, late_tables, outages, lanes, fences, leave_behind; only backup was tested across a failover |
| feed_by_seq_skips_changes_of_new_history | fixed | its script; a_cursor_notices_that_the_data_folder_was_put_back_from_a_copy |
| feed_consumer_drifts_after_column_changes | fixed | its script; a_cursor_ends_with_a_change_of_columns_that_changes_what_rows_read_as |
| L4 | fixed for cursors and a seq past the end; no fix possible for a seq that the new history has passed, while a bare seq is taken | feed_by_seq_misses_what_takes_no_number (open.txt), argument in its journal entry |
| L6 | fixed for cursors; open for a bare seq | feed_by_seq_misses_what_takes_no_number (open.txt); two designs in its entry, neither built |
| one_role_takes_all_spill_files | fixed | its script; a_user_that_takes_all_that_it_can_leaves_some_to_another |
| company_certificate_makes_every_password_wrong | fixed | its script |
| company_certificate_shuts_tools_out (new) | fixed | its script |
| operators_are_shut_out_a_step_early | fixed | its script |
| uncommitted_pieces_fill_memory | open | not attempted: needs a cluster-wide bound that writers keep to, or a reseed on request |
| J4 | fixed | a_new_log_takes_no_id_from_a_garbled_admission_that_comes_before_any_hello_with_one gives J4's error without the fix; the original fuzz input was not replayed |
| overflow checks in release | fixed | Cargo.toml; no release build made, cost not measured |
| cut_off_port_writes_by_replaced_function | fixed | its script in tests/defects/core; a DDL answered early by its statement_timeout still has only the WARNING (by reading) |
| paused_node_refuses_plain_read | fixed | its script, a race: failed 1 of 4 runs before, passed 1 of 1 after |
| awaited_write_skips_own_sites_node | fixed | its script; for groups' rows. A sole owner's own followers are still not awaited |
| simulator seed 876 (Freshness, on a row) | open | fails in the same way with main's simulator of 07:46; not diagnosed |
| view_is_refused_for_port_it_does_not_need | fixed | tests/defects/sql/view_is_refused_for_port_it_does_not_need.py |
| condition_enters_with_that_is_used_twice | fixed | tests/defects/sql/condition_enters_with_that_is_used_twice.py |
| scope_check_computes_owner_from_hidden_row | fixed | tests/defects/sql/scope_check_computes_owner_from_hidden_row.py |
| joined_table_shows_row_that_view_hides | fixed | tests/defects/sql/joined_table_shows_row_that_view_hides.py |
| like_brings_back_row_that_except_removes | fixed | tests/defects/sql/like_brings_back_row_that_except_removes.py |
| condition_splits_group_of_equal_values | fixed | tests/defects/sql/condition_splits_group_of_equal_values.py |
| second_term_tells_of_row_that_view_hides | fixed | tests/defects/sql/second_term_tells_of_row_that_view_hides.py |
| function_on_view_does_not_narrow_owners | open | rest of 7040b768's regression; script in open.txt |
| L47 | fixed | in part: built again once the row is mended (engine/indexes.rs); CREATE INDEX still fails only for its site's first rows |
| L20, J37 | no fix possible | by argument only: the count of calls depends on PostgreSQL's own plan |
| J61 | fixed | many_deferred_keys_refuse_promised_rows.py; very wide keys, or a statement that also changes parents, can still reach the limit |
| J65 | open | two_right_statements_are_refused.py, no fix tried; the MATERIALIZED case did not reproduce in three forms |
| change_of_lanes_ends_last_lease (seed 38, --mixed --unique) | fixed | a_last_try_keeps_its_lease_although_its_table_is_chosen_for_the_late_lane, seen to fail without the fix |
| restored_ids_are_put_in_doubt | fixed | tests/defects/takeover/restored_ids_are_put_in_doubt.py |
| second_loss_puts_ids_in_doubt | fixed | tests/defects/takeover/second_loss_puts_ids_in_doubt.py |
| heir_runs_schema_request_again | fixed | tests/defects/takeover/heir_runs_schema_request_again.py |
| heir_runs_group_request_again | fixed | tests/defects/takeover/heir_runs_group_request_again.py |
| restored_request_repeats_at_heir | fixed | tests/defects/takeover/restored_request_repeats_at_heir.py |
| emptied_site_takes_new_format | open | expected failure; the fix on branch receipts-format works on real nodes, but 4 simulator tests failed with it |
| heir_confirms_lost_write_to_group | fixed | its script; receipts and cuts, format 11 |
| repeat_at_heir_doubles_surviving_effect | fixed | its script |
| request_repeats_at_standby_that_trailed_a_holder | fixed | its script |
| L3 | fixed | those, and heir_runs_half_kept_request_again (also the lost heir); tests/promises/takeovers.py |
| L18 | fixed in part; rest no fix possible | heirs_own_id_hides_inherited_one. A request does not say which port it was meant for, so a new one under an inherited id cannot be told from a repeat or a reuse |
| ids from a backup | fixed | backup_confirms_write_that_copy_lacks |
| lead: TRUNCATE names the retired home | fixed | retirement_leaves_advice_behind. The heir that is no admin site: not touched |
| lead: group write lost with no second fault | fixed | takeovers.py, 51 random takeovers, 0 faults |
| leads: standby amid a reseed drops all ids; group of one with its own standby | fixed by design, not staged | receipts with the record stay among the private rows and are gathered with them |
| L19 | open | retire now names the ports that lose their standby (retirement_leaves_advice_behind); the duty does not pass to the heir. No script in open.txt |
| accepted_loss_stops_site_for_good, L11, J2 | open | not attempted: needs a protocol by which a site takes its updates back. Still in open.txt |
| repeat_gets_no_answer, L17, J35, J63 | open | read, not attempted. Still in open.txt |
| L9, L10, L24-L26, L37, L38, J8, J28, J29, J42, J43, J51 | open | not reached |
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
| dumped_sequence_misses_values_kept_elsewhere | open | its script; journal/bugs/dumped_sequence_misses_values_kept_elsewhere.md |
| each_limit_picks_other_rows_at_each_site | open | its script; journal/bugs/each_limit_picks_other_rows_at_each_site.md |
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
| J3 | not reached | A node that was taken over fills its holders' memory with pieces that it never commits (680 MiB on a budget of 128); a restart does not free it |
| J5 | not reached | With no fault, bookings in blocks collapse at peak: thousands refused, medians up to 8.6 s, and refusals that take seconds |
| J6 | not reached | A repeat gets `55T05` or `40003`, not its first answer: if described with changed columns before its SET, if it had other answers midway, if its advisory lock is taken, or if the id kept no answers |
| J7 | not reached | At a site whose clock has stalled (removed, but running), each long write keeps its memory for its 2 s, so refusals come after 32 to 43 s |
| J9 | not reached | "Committed after its eager peer was cut off"; the peer was suspended, and the node asked had its store set aside |
| J10 | not reached | Under `outages = "carry"`, a block loses three times with no fault |
| J11 | not reached | A change of the schema took 4.3 s, against 4.1, while a site lost power |
| J12 | not reached | A write with a 0.4 s timeout is answered 1.96 s after its commit, beside a crashing holder |
| J13 | not reached | A node with any site's key makes another site's leader exit by claiming more of its stream, again for each new leader |
| J14 | not reached | Two roles' endless loops that hold memory, or seven that compute, get other roles' large statements refused (`57014`) |
| J15 | not reached | Beside a slow site, later small writes overtake a large one that waits for memory; it is refused after 17 s though it needs no other site |
| J16 | not reached | A write's 15 s for memory start anew whenever the queue moves: 60 s in the script |
| J17 | not reached | Changes of the schema wait behind others that all fail, for 6 to 9 s |
| J18 | not reached | Beside a slow site, large writes, unique indexes and queued DDL wait 4 to 17 s, not 2. `defect waits_outlast_two_seconds` |
| J19 | not reached | 150 guessers at a user's own address delay the right password by over 20 s |
| J21 | not reached | Retiring a lost port raises `_version` and `seq` by 2^34, so kept changes give `55T04` |
| J22 | not reached | Errors differ from PostgreSQL's: some DDL passes under an open cursor, a FOR loop left early fails on a later row, and failing constants give no error |
| J30 | not reached | Without a standby, a lost port's request ids since its backup are gone even where a copy has their rows, so a repeat at the heir takes effect twice (X21) |
| J38 | not reached | Beside a noisy neighbour, `bench dense --style mixed` tipped over and stayed so (22,238 shed, 1,970 `55T02`), and every style in blocks collapsed |
| J39 | not reached | An older folder that names one voter: if that site is lost before all sites have run together, `retire` can never remove it |
| J40 | not reached | Refusals with no fault: 2 of `55T02` in `mixed` on a quiet machine; 630 in `wide` while its lanes changed, on a starved host; over 1% at a lone cold site at 28,000 a second |
| J41 | not reached | In long runs on 42 machines (earlier builds), unexplained bursts of `55T01` and `55T02`, and 21 slow seconds in 1,800. journal/past-runs-at-scale.md, journal/full-scale.md |
| J44 | not reached | During an outage under `"carry"`, a new leader lifts its standing fences, so its replans are refused until the lost peer is back; a table's first write is refused too |
| J46 | not reached | A port that becomes 500 ms slower got 1.6% of the others' bookings refused (`55T01`) |
| J48 | not reached | Past the memory budget: a binary COPY row by one value; parameters held twice; a small node's floors |
| J49 | not reached | A slow store or a slow machine keeps its node in the lead |
| J50 | not reached | With `lanes = "on"` and exact reads of three partners, the late lane is overloaded and bookings are refused with no fault |
| J52 | not reached | After a change of leader, an answer under `await_holders` or `await_standby`, or during a step of the placement, waits out its 1.8 s |
| J53 | not reached | A looping long write holds up to 15 writers for a second, a fifth of the time |
| J54 | not reached | A reseed can overflow a holder with less memory than its writer |
| J55 | not reached | After the authority is replaced, a site that missed a change such as DROP ROLE gets it only from an admin site ("still open") |
| J56 | not reached | A lying node can forge the streams that it relays (X32), draw a detour to itself and drop it, put an old key back, or replay sealed messages |
| J57 | not reached | A role that is made an administrator keeps the connections that it opened with no client certificate |
| J58 | not reached | A hostile writer makes others' messages over 16 KiB fail (`53200`); two roles take all threads for long reads; 15,400 unfinished logins held 639 MiB, past their share |
| J59 | not reached | A last try can still lose: on a new key in a table with an eager peer, to a large COMMIT that is a last try too, or on an index's entry |
| J62 | not reached | Timeouts overrun: a new leader does not know a prepared change's deadline, and a node that hears of a commit over 0.7 s late passes the 2 s |
| J64 | not reached | A queued request over 64 KiB seldom survives a failover (`40003`), and a busy machine can cost a long write its one second |
| J67 | not reached | Two lost sites judged by history; a loss while a port is added, or amid a large gathering, on real nodes; older folders killed in mid-change (tried by hand only) |
| J68 | not reached | The review of the thrifty quorum left out five nodes and snapshot installs |
| J69 | not reached | `tidemark suspend` (P149) and the rotation of secrets (P157) are "Not checked" in the ledger |
| J70 | not reached | `bench --style orm` and `locking` report 33 to 58 stale plans under faults |
| J71 | not reached | crates/tidemark/tests/interruptions.rs once reported a lost booking at an heir killed at the switch |
| J72 | not reached | The model misses a gathering if the heir's leader has no view, and fails Serializability |
| J73 | not reached | "Serves after its retirement", in the pause between two fetches of a snapshot; such a node does answer reads from old rows |
| J74 | not reached | New seeds keep failing: 14 of 81,580 at a5c2d1e2, and 6 of 15,000 at 7c3033ae |
| J75 | not reached | Two scripts of crates/simulator/tests/promises/many_ports.rs (slow disks; the last way cut) failed when the order of random draws changed |
| J76 | not reached | `verify --reshape` failed once with four writes that "needed" a site that was split off; the cause is inferred |
| J79 | not reached | Four scripts may never stage: `backup_lacks_survivors_row_beneath_reseed`, `coordinator_away_at_fence_stops_group`, `queued_long_writes_are_refused`, `role_without_rights_stops_writes` |
| J80 | not reached | Most tests of several sites, and the simulator's SQL, run under the scope `'held'`, and the harness adds `--lost`, so they show nothing of the defaults |
| J81 | not reached | tests/promises/carried.py allows `55T03` during any fault or change, which once hid a bug |
| J82 | not reached | The simulator's check of the standby leaves out changes of the schema and large updates, and SQL clients never await it |
| J83 | not reached | Nine promises were narrowed (P8, P22, P29, P30, P50, P64, P92, P96, P109), and `Mix::staged_wait` excuses lateness in three scripts |
| J84 | not reached | P44's 500 ms grew by a round trip, with no planted mistake for the cap; six of 1,400 seeds in that run stopped at "a block keeps losing" (742ece62 may be the cure) |
| J85 | not reached | The simulator seals entries 2 ms apart, and real nodes 4. Only seeds with up to four sites have the usual pace |
| J86 | not reached | Fixes with no directed test: four spins of the leader, a dropped fence, outbidding of a prepared change, a scan beside a dropped table |
| J87 | not reached | Still called open or broken, but fixed: `lost_far_setval_exhausts_site` (cccf5250; P89 in tests/promises/promises.md) and `second_loss_amid_gathering_empties_copy` (9eb17dcd; journal/changed-tests-judged.md) |
| L30 | not reached | Memory grows without bound with each DDL or TRUNCATE; the catalog also keeps every name that a table has given up |
| L31 | not reached | One full or hung disk stops a site of three |
| L32 | not reached | A captured node fills other sites' memory, makes their leaders exit, and forges streams that it relays |
| L33 | not reached | Two roles with endless statements starve everyone's large statements |
| L34 | not reached | A valid write that computes for under a second gets `57014` for as long as its site is busy |
| L35 | not reached | Statements wait far beyond 2 s (8.7 to 25.8 s in the scripts; 32 and 43 s in journal/unsettled.md), and small writes overtake a large one until it is refused |
| L36 | not reached | `statement_timeout` is overrun by up to 1.8 s, or by a second for DDL under a new leader |
| L39 | not reached | Disks fill during a long outage or an unfinished change |
| L40 | not reached | A node can pass its memory budget and be killed |
| L42 | not reached | psql gives the administrator's password to a captured node |
| L43 | not reached | Guessers behind the same proxy keep a user out for as long as they go on |
| L44 | not reached | One start with a clock far ahead moves every site's time for good; see also L13. docs/failures.md: "Positions do not tell the date"; docs/runbook-slow.md: "the alert then stays on" (b9eb1f92) |
| L45 | not reached | An old machine that comes back can evict its replacement |
| L46 | not reached | A committed large write or DDL leaves no audit line |
| L48 | not reached | A `setval` is dropped with a WARNING, or with its refused transaction |
| L49 | not reached | Failures that nobody has traced |
| L50 | not reached | A write may commit later than 500 ms after a cut, and writes are refused beside a peer that is reachable |
| L51 | not reached | Errors differ from PostgreSQL's, and a `FOR` loop that is left early fails on a row that it never needed |
| L52 | not reached | A prompt block gets `53T01`, or no turn, and does not commit by its third try |
| L53 | not reached | Valid statements are refused until someone repeats a command |
| L54 | not reached | A site of three stops with one node dead and another restarted (docs/failures.md; X3, X4) |
| L56 | not reached | A lost port's unsent writes are gone, and a sold slot can look free until rows are accepted (docs/lost-port.md; docs/backups.md, 477d30bc, bugs/backup_has_part_of_lost_members_transaction; P113 narrowed) |
| L57 | not reached | A backup loses "The sign and payload of a NaN" (docs/backups.md; e6dd8cb1) |
