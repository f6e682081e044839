# Seen or suspected, and not yet settled

This is the place for what has been seen or suspected, and has no script yet. The open bugs that have one are in the [README](../README.md#known-issues).

- A node of three that goes back to a build from before `f2210c8c`, and then forward again, [sets its sound log aside](independent-review.md#the-census-and-a-process-that-has-stopped). It was reproduced, but a script would need that build.
