# An id that a port had answered was free at that port

**How it showed.** In one of 33 runs of the replay test with guests, another statement committed under a used request id. The logs of a second such run had the first request at an owner alone, a tenth of a second earlier. The script gives the same outcome at `5578debd` too.

**Cause.** A request that finds nothing to write is recorded at the owners that it has read, and then at its own site. A timeout or a hang-up between the two leaves it at an owner alone.
The repeat got its answer there, and left no trace at its own site. The first request had written nothing, so nothing took effect twice.

**Fix.** A port that is given a first answer by an owner logs [a referral](../one-id-two-owners.md) to that owner. It gives the answer only once that is logged, and `40003` if it cannot be.

**The first fix was not whole.** It sent the referral, and answered whatever became of it. That left the id free in two ways, which the script showed on real processes: the port lost its majority while the answer was on its way,
or an earlier attempt's referral to a third owner stood in the way, with no fault at all. Such a referral is now withdrawn first. By reading there were two more: the port's copy showed the first attempt, which refuses an ordinary referral,
and a block that was answered by its owner before COMMIT. All four now go through `conclude_from`.

**Test.** `answered_id_is_free_at_its_port`.
