# Seen or suspected, and not yet settled

The reviews of the fixes since `a4fe59d` left these. None has a script yet. The open bugs that have one are in the [README](../README.md#known-issues).

**Checks that still do not look**

- The simulator's `--mixed` runs lose a site only when no change of placement is under way, and have no unique index, since their nodes build none.
