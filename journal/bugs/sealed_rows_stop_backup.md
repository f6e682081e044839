# A second loss during a retirement stopped all backups

**How it showed.** A site was lost while another's rows were sealed. `retire` rightly refused, but `backup --without` failed too, so the survivors' own rows could not be saved.

**Cause.** The sealed rows already had their heir as their writer, so the backup tried to read them.

**Fix.** Sites say which owners' rows are sealed. With `--without`, the backup leaves those out and names them as lacking.

**Test.** `the_last_survivor_can_be_backed_up_if_a_second_site_is_lost_while_rows_are_sealed` in `crates/tidemark/tests/sessions/retirement.rs`.

**Cost.** The sealed rows must be [exported by hand](second_loss_locks_sealed_rows_away.md).
