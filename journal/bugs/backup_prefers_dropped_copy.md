# `backup --without` can prefer a dropped copy to one that got further

Class: loss

**Found by:** an independent reading of [the fix that takes copies](backup_without_port_leaves_out_its_copies.md).

**How it would show:** a port is lost amid a change that moves a copy, and its retirement has sealed the rows. The backup takes the old holder's copy, which lacks writes that the new one has.

**Cause:** copies were ranked by their holder's last record. A writer that has settled leaves a dropped copy out of its records.

**Fix:** `remains_of` ranks such a copy by `record_of_dropped`, as `retire` does.

**Cost:** none.

**Test:** `a_backup_ranks_a_dropped_copy_below_one_with_later_rows_though_its_stream_got_further`, in the simulator's `dropped_copies.rs`, asks both holders as `backup` does.
Only the simulator stages a holder that gets a settled writer's records and does not settle. A unit test in `backup/copies.rs` shows that the higher rank is read.
