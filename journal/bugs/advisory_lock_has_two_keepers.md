# An advisory lock can have two keepers

**Open.** It is what remains of [a lock that outlasted its keeper](advisory_lock_outlasts_its_keeper.md).

**How it showed.** A session held a lock at A, a session at B got the same lock, and the first could still write. There are two ways.

- B was restarted with `admin_sites = ["B"]` in its file. No fence orders that, so A still took itself for the keeper.
- `apply` gave the role to B, and back to A, in 1.3 s. A row is void only while its site lacks the role, so A's was valid again.

**Why it is not fixed.** The first needs a keeper that only the log names, but a restart is the only way on when every admin site is lost. The second needs the row to name its site's turn,
and a site knows only the last change. The change's number would not do: `retire` makes several changes in a row, and would void the locks of a keeper that stays.

**Test.** `tests/defects/sessions/advisory_lock_has_two_keepers.py`, which is expected to fail.
