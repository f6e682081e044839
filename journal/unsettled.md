# Seen or suspected, and not yet settled

The reviews of the fixes since `a4fe59d` left these. None has a script yet. The open bugs that have one are in the [README](../README.md#known-issues).

**From reading only,** about a site that is lost at the `switch` of a change.

- If the copy that the change drops is the only one, its site can settle and erase it after `retire` has shown it as the best. What `retire` says once the rows are gathered comes from the final ends.
- Sealed rows that only a dropped copy or a filled heir has may be impossible to export if a second site is lost before they are gathered.
- An [overtaken packet](bugs/overtaken_packet_leaves_hole_in_dropped_copy.md) could still leave a hole in a dropped copy if that copy's site also changes its leader between the two packets, and the late one reaches the new leader.

**Checks that still do not look**

- The simulator's `--mixed` runs lose a site only when no change of placement is under way, and have no unique index, since their nodes build none.
