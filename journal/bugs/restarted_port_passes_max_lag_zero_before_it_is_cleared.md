# A retired port that had restarted passed `max_lag = 0`

**Found by** an independent test of the core.

**How it showed.** It was out of reach, and refused writes since it might have been retired. Under `max_lag = 0` it showed a slot that its heir had sold.

**Cause.** The question that confirms such a read was let past a full disk, and by the same test past a site that had yet to hear from the others.

**Fix.** It passes only the full disk.

**Siblings.** A limit above 0 asks no leader, so such a read goes on, as [the manual](../../docs/failures.md#a-site-that-restarts-as-a-whole) says of all reads there.

**Cost.** A port that restarts while it is cut off gives `55T01` under `max_lag = 0`, also for its own rows. `backup` reads so, and therefore needs
`tidemark resume` at a survivor that restarts while its holder is down. We noticed that only when two older scripts no longer staged their cases.

**Test.** `tests/defects/bookings/restarted_port_passes_max_lag_zero_before_it_is_cleared.py`.
