# A second member's closing of a group's row is answered at once

**Found by** an independent test of the core.

**How it showed.** A closed a group's sailing, and B closed it again 30 ms later. B was answered in 40 ms, and a holder then sold on it, six times in six.

**Cause.** A write waited for an earlier change of a watched summary only if its own leader had made that change.

**Fix.** A write to a group's late row also looks at the other members' versions that some holder has yet to confirm. It is the walk that a new leader makes over
its predecessor's versions. It stops at this leader's own last write, so a hot row's versions are each read once.

**Cost.** That write waits for the holders. Each write to a watched row of a group reads the row once more. This was not timed.

**Test.** `tests/defects/core/second_member_closes_group_row_unawaited.py`.
