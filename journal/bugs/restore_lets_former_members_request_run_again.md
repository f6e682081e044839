# After a restore, a former member's request runs again at another member

**Found by** a search for siblings of [the closed member's case](restore_lets_closed_members_request_run_again.md).

**How it shows.** A port writes a group's rows, and leaves the group by `apply`. The cluster is backed up and restored, and within a day of the first try the request is repeated at a remaining member. It runs.

**Cause.** A restored id does not say where it wrote, and the new cluster does not know the group's former members.

**Not fixed.** Looking at every site's restored ids would add a read for each site to every write of a group's rows that has an id. The backup should carry the former members instead, which changes its format. A repeat at the port that got the first try is safe.

**Test.** The script of this name, which is expected to fail.
