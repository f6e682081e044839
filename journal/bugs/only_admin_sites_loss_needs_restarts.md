# Retiring the only admin site needs an edit and a restart of every node

**Who found it.** An independent reading of the manual's limits.

**How it shows.** `retire` refuses with "add a survivor to the admin_sites". Those steps work, as `retired_only_admin_site_goes_on_selling.py` shows.

**Cause.** Only an admin site's ballots and proposals are admitted, so that a captured node elsewhere cannot change the placement. Only the control log or the nodes' own files can name another.

**Fix.** The command signs an *appointment* with the key of the [warrants](retired_port_believes_no_survivor.md): the heir is an admin site in every plan whose admin sites are all among the lost.
It gives that to each survivor's leader, which logs it and stands again, so that all its parts go by it (`retire/appointing.rs`). No unlisted site but the heir sees the `placement_token`.

The first design had every ballot, proposal and decision carry the warrant. That is needless, since a retirement needs every survivor anyway.
A limit by the placement's number was given up too: the command learns that number from the heir, which could inflate it. No later plan can list a removed site, so a replay does nothing.

That one of two sites cannot go on alone without the operator's word has no fix: it cannot tell a cut link from a loss, and both would decide.

**Cost.** One event in format 11, and one election at each survivor. Before format 11, or without `secrets.pub`, the files must still be edited, and the command says so.
If the command is cut short after the appointment and never run again, the heir stays an admin site, though [not for the schema](refused_retire_leaves_heir_appointed.md).

**Test.** `tests/defects/takeover/only_admin_sites_loss_needs_restarts.py`. In `crates/tidemark/tests/lost_port.rs`: at rest and at each step of a change, and that a preview, a live site and a wrong token appoint nobody.
The older test of the edited files no longer expects the refusal first.
