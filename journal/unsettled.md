# Seen or suspected, and not yet settled

This is the place for what has been seen or suspected, and has no script yet. The open bugs that have one are in the [README](../README.md#known-issues).

- **A last try can still lose in the late lane** (P21). Its COMMIT has a lease, but must wait for a later tick of the late clock, which ends the lease. Why it must wait is not known.
  At `dca01ee1`, with `hold_contest` called six times over, seeds 640000157, 640000228 and 640000380 of 700 with `--mixed --unique` showed it, and none of 700 with `--sql`. It costs a retry, and no answer is wrong.
- **An unknown outcome came 72 ms later than the simulator allows** (P50). In seed 502180062 with `--reshape`, at `e5d60b41`, a request for a place in a row's queue was sent just before its site lost its leader. The cause was not traced.
