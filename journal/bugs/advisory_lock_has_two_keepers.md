# An advisory lock could have two keepers

It was what remained of [a lock that outlasted its keeper](advisory_lock_outlasts_its_keeper.md).

**How it showed.** A session held a lock at A, a session at B got the same lock, and the first could still write. There were two ways.

- B was restarted with `admin_sites = ["B"]` in its file. No fence orders that, so A still took itself for the keeper.
- `apply` gave the role to B, and back to A, in 1.3 s. A row was void only while its site lacked the role, so A's was valid again.

**Cause.** The keeper was worked out from the settings in force, which have no history, and which a restart can change.

**Fix.** Each site's log names the keeper and counts its turns (`core/src/site/keeping.rs`), and a lock's row has its turn. I had thought that this
could not be, because a restart is the only way on when every admin site is lost. But that way ends in `retire`, which is a logged change, and takes the role from the lost site.

The control log could name the keeper instead. But a site must give the role up when it adopts the fence, not when that is decided, so its own log would still need this.

**Cost.** After an edit by a restart, the locks stay where they were until the next `apply`, even if that is no admin site now.

**Test.** `tests/defects/sessions/advisory_lock_has_two_keepers.py`.
