# Seen or suspected, and not yet settled

The reviews of the fixes since `a4fe59d` left these. None has a script yet. The open bugs that have one are in the [README](../README.md#known-issues).

**Seeds that fail through their own extreme settings.** No answer is wrong in either, and the checks were left as they are.

- 96060436 with `--schema`: a block loses three times. A holder falls off a stream of 300 bytes during the third try, and the start of a reseed ends every lease. With real settings that takes an outage.
- 97000629: a comparison has not ended after 60 s. It is still going through a feed, three changes to a round trip.

**Checks that still do not look**

- The simulator's `--mixed` runs lose a site only when no change of placement is under way, and have no unique index, since their nodes build none.
