# Seen or suspected, and not yet settled

This is the place for what has been seen or suspected, and has no script yet. The open bugs that have one are in the [README](../README.md#known-issues).

- **A compare-and-set may still lose to a version of an unfinished reseed.** [The fix](bugs/compare_and_set_loses_to_dropped_reseed.md) asks the run's view whether a reseed is under way, but the row comes from the store, which moves on.
  So a statement that takes its view before the first chunk, and reads the row after it, would not notice. For that to be a wrong answer, the writer must then be lost before the reseed ends, and another holder's copy be kept.
  This is from reading the code. The cure to try is to pass over every other site's version that the view's stream has not brought, reseed or none.
