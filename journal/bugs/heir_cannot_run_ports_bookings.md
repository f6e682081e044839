# An heir could not run the port's bookings

**How it showed.** After a handover, each booking that read a partner's rows got `55T03` at the heir, and a role that was limited to the port could not log in there.

**Cause.** The heir got the port's own rows, and neither the copies that it held nor its place in `tidemark.sites`.

**Fix.** The copies come with the handover, or for a lost port with the acceptance (`base/src/placement/bequests.rs`). A role's sites count for their heirs.

**Test.** `tests/defects/placement/heir_cannot_run_ports_bookings.py`, and `a_role_that_may_log_in_only_at_a_retired_port_may_do_so_at_its_heir` in `tidemark/tests/lost_port.rs`.

**Cost.** A handover fills more. The heir still does not join the port's groups, of which the preview warns.
