# `apply` never ended for a home table beside a group

**How it showed.** In a cluster with a group, giving a home table its first `[home_copies]` line stayed at `announce`.

**Cause.** A group's members held every named layout but not `HOME`. So the group's empty part of the table looked like a new copy, which each member had to get from itself.

**Fix.** The members hold `HOME` too.

**Test.** `tests/defects/placement/home_copies_never_applied_beside_group.py`.

**Cost.** None known.
