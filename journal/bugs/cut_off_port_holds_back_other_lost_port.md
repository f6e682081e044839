# A port that was cut off held back another lost port's rows

Class: loss

**Found by** an independent test of the operator's tools.

**How it showed.** C was cut off but went on saving. D, in a group with C, sold on and was then lost. `retire C D --backup URL` took D's rows and request ids back to C's cut.

**Cause.** A node told only how far its copy of the group was complete. `retire` put that down to the member whose backup ended first.

**Fix.** A node's status tells how far a group's copy has each writer's updates. Going by the copies of D's own rows was rejected, since there may be none.

**Cost.** The status has an optional field, `awaited`. For a holder on the earlier release `retire` must still guess as before.

**Test.** `tests/defects/backups/cut_off_port_holds_back_other_lost_port.py`.
