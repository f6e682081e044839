# An id that a port had answered was free at that port

**How it showed.** In one of 33 runs of the replay test with guests, another statement committed under a used request id. The logs of a second such run had the first request at an owner alone, a tenth of a second earlier. The script gives the same outcome at `5578debd` too.

**Cause.** A request that finds nothing to write is recorded at the owners that it has read, and then at its own site. A timeout or a hang-up between the two leaves it at an owner alone.
The repeat got its answer there, and left no trace at its own site. The first request had written nothing, so nothing took effect twice.

**Fix.** A port that is given a first answer by an owner logs [a referral](../one-id-two-owners.md) to that owner. If it cannot just then, the client is answered all the same.

**Test.** `answered_id_is_free_at_its_port`.
