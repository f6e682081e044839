# A stored composite literal lost its zone

**Found by** an independent test of types.

**How it showed.** `DEFAULT '(7,2027-01-01)'`, written in Singapore, meant midnight in UTC.

**Cause.** Only a literal of `timestamptz`, or of an array of it, was given its offset.

**Fix.** So is a literal of any type that has a `timestamptz` in it.

**Siblings.** Arrays of composite types, nested ones, and generated columns.

**Cost.** The author's zone of a text that is stored already is lost.

**Test.** `tests/defects/sql/stored_composite_literal_loses_its_zone.py`.
