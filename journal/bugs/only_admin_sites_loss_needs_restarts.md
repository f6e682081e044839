# Retiring the only admin site needs an edit and a restart of every node (open)

**Who found it.** An independent reading of the manual's limits.

**How it shows.** `retire` refuses with "add a survivor to the admin_sites". Those steps work, as `retired_only_admin_site_goes_on_selling.py` shows.

**Cause.** Only an admin site's ballots and proposals are admitted, so that a captured node elsewhere cannot change the placement. Only the control log or the nodes' own files can name another.

**Why it is open.** A [warrant](retired_port_believes_no_survivor.md) could name the heir as an admin site. But the command would have to sign it, so as not to hand the token to an unlisted site, and
every ballot, proposal and decision would have to carry it. That was not built.

That one of two sites cannot go on alone without the operator's word has no fix: it cannot tell a cut link from a loss, and both would decide.

**Test.** `tests/defects/takeover/only_admin_sites_loss_needs_restarts.py`, which is expected to fail.
