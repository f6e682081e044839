# One gap in a backup was counted twice

**How it showed.** `a_gap_is_reported_refused_and_closed_by_a_base` failed on a busy machine.

**Cause.** A leader begins a chain only once it has an entry to save. Until then each step found the same gap anew.

**Fix.** It remembers which chain it has reported.
