# A rotation shows healthy sites as down

**Found by** an independent test of the operator's tools.

**How it showed.** While `shut` was being installed, neither operator's folder reached all nodes, and `status` advised `retire --lost` for a site that served.

**Cause.** Since [an earlier fix](operators_are_shut_out_a_step_early.md), admin ports show the old authority at `switch`. The folder of `shut` trusts only the new one.

**Fix.** The tools name the authorities that they trust in the handshake, and a port at `switch` shows the new one to whoever names it. To have the new folder trust
the old authority too would send the new tokens to a thief.

**Cost.** None.

**Test.** `tests/defects/guards/rotation_shows_healthy_sites_as_down.py`.
