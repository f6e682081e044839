# Seen or suspected, and not yet settled

This is the place for what has been seen or suspected, and has no script yet. The open bugs that have one are in the [README](../README.md#known-issues).
