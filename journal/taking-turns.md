# Staging a moment by letting sites take turns

Five tests missed their moment on a loaded machine. Each slowed a link, polled for a step, and had to strike before the next. When the test itself got no CPU, the cluster went on without it.

They now let one side run at a time, with SIGSTOP and SIGCONT (`take_turns` in `tests/defects/_steps.py` and in `lost_port.rs`). Each step of the control log needs a round trip between the sides, so a late test
holds the cluster up instead of missing the step. Logs can be read while their nodes are paused.

| test | what it waits for |
| --- | --- |
| `a_retirement_completes_a_removal_that_no_admin_site_has_heard_of`, `site_lost_at_removal_leaves_no_way_out` | The removal has been proposed. Each side then learns of the cut while the other is paused. |
| `second_loss_locks_last_copy_away` | The same states as before, asked of the node itself. |
| `new_site_serves_under_old_schema` | The step `fill`, with C paused. |
| `lost_admin_site_wedges_schema` | The proposal is in both survivors' logs. It used to sleep for 1.5 s, and never checked that. |
