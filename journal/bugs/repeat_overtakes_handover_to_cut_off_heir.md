# A repeat took effect twice at an heir that had yet to switch

**Who found it.** An independent test of the core.

**How it showed.** In a live handover the heir was cut off between `fence` and `switch`. The old port switched, and told its terminals to go to the heir. There a lease of a group's boxes ran again.

**Cause.** The heir looked at the port's ids only from its own switch on. The port's rows were safe, but not a group's, nor the heir's own in a request that names the local site.

**Fix.** During a handover the heir looks in its new copy of those ids, and [refuses the same request](early_repeat_at_heir_doubles_group_write.md) with `40003`. No site switches before
the heir has the port's stream up to the fence. The first script raced a cut against the step. This one lets the sites take turns.

**Cost.** One or two more reads for each request with an id at an heir, during the change.

**Test.** `tests/defects/takeover/repeat_overtakes_handover_to_cut_off_heir.py`.
