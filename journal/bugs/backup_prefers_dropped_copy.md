# `backup --without` can prefer a dropped copy to one that got further

Class: loss

**Found by:** an independent reading of [the fix that takes copies](backup_without_port_leaves_out_its_copies.md).

**How it would show:** a port is lost amid a change that moves a copy, and its retirement has sealed the rows. The backup takes the old holder's copy, which lacks writes that the new one has.

**Cause:** copies were ranked by their holder's last record. A writer that has settled leaves a dropped copy out of its records.

**Fix:** `remains_of` ranks such a copy by `record_of_dropped`, as `retire` does.

**Cost:** none.

**Test:** none shows it. It needs a holder that gets a settled writer's records and does not settle, which only the simulator stages, and that runs no `backup`. Its `dropped_copies.rs` tests the number itself.
