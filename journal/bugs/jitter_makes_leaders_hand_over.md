# Jitter makes leaders hand over

Class: outage

**Found by:** an independent trial of real TCP over shaped lines, and of stock drivers.

**How it showed:** 16 ports held about 100 elections in 30 s of jitter.

**Cause:** a connection keeps its order, so on the leader's busy ones each message waits for the unluckiest before it. The followers' idle ones always looked better.

**Fix:** a follower must be better by more than its own noise, and handovers come out of a budget. See [Bad lines](../bad-lines.md).

**Test:** `jitter_on_every_link_moves_no_lead_and_starts_few_probes` in `simulator/tests/promises/bad_lines.rs`.
