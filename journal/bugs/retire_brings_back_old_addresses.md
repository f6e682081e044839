# `retire` could bring back old addresses or settings

**How it showed.** Found by reading. After a machine had been replaced, a retirement could put its old address in force at every node. From a folder older than the last `apply`, it took back that one's settings, `admin_sites` included.

**Cause.** Addresses came from whichever admin node answered, which may not have been restarted with the new file. Settings came from the folder, whose age was not checked.

**Fix.** The survivors' addresses come from the folder too. A folder that is older than the placement in force, and differs from it in settings or addresses, is refused.

**Test.** `crates/plan/tests/retirement.rs`, and `a_folder_from_before_a_change_of_settings_retires_nothing` in `crates/tidemark/tests/sessions/retirement.rs`.

**Cost.** None known.
