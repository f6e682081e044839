# Seen or suspected, and not yet settled

The reviews of the fixes since `a4fe59d` left these. None has a script yet. The open bugs that have one are in the [README](../README.md#known-issues).

**Seen on real processes**

- In one of about 45 runs of `a_frozen_site_that_was_retired_as_lost_stops_when_it_wakes`, the node ended by a signal. 150 more runs passed. The test now prints the signal.

**Checks that still do not look**

- The simulator's `--mixed` runs lose a site only when no change of placement is under way, and have no unique index, since their nodes build none.
