# The request ids that an heir had inherited were never compared

**How it showed.** In a review of [the false alarm](handover_raises_false_alarm.md). One member of an heir was made to lose a retired site's request id, and `check` passed (P72).
As leader, that member would have run a repeat of the request again.

**Cause.** A pass covered the request ids under the site's own name only.

**Fix.** It covers the inherited ones too, among the members, whenever no change of placement and no retirement of a lost site is under way (`Walk::all`). Until then they may still be arriving.

**Test.** `the_request_ids_that_an_heir_has_inherited_are_compared_among_its_members` in `simulator/tests/promises/retirements.rs`.

**Cost.** An heir's pass is longer by those ids, until they expire.
