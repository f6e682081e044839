# After `retire --backup`, an awaited repeat got `40003` for good

**Who found it.** An independent test of the core.

**How it showed.** A sale was answered under `await_standby`, backed up, and repeated at an heir that has no standby.

**Cause.** The backup's ids are written anew at the heir, so by their positions they were its own requests, which need its standby.

**Fix.** A run tells a restored id by the receipt that the restore leaves (`core/src/run/repeats.rs`). The id's provenance would not do, since older records have none. This holds in format 11.

**Cost.** One more read for a repeat. It still gets the position at which its id was restored, as docs/backups.md says.

**Test.** `tests/defects/takeover/repeat_of_restored_id_awaits_absent_standby.py`.
