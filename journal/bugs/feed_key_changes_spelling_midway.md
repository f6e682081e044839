# The feed's key changed its spelling under a cursor

**Found by** an independent test of recent fixes.

**How it showed.** One row's insert had the key `1.50` and its delete `1.5`, after `numeric(6,2)` was widened to `numeric`. The upgrade did the same
with `DRY` and `DRY `. No `55T04` came between them.

**Cause.** [The fix of the padding](feed_key_differs_from_row.md) spells a key by the present format and type, and neither was in a cursor's history.

**Fix.** One function, `padded_keys`, says which columns are padded and how far. The feed pads those, and the history covers them. A table with no such
column keeps its history, and so does a wider precision or `varchar`.

**Cost.** Consumers of such tables read them afresh once, after the upgrade or the change of type. One that goes by `seq` is
[not told](feed_by_seq_misses_what_takes_no_number.md).

**Test.** `tests/defects/sql/feed_key_changes_spelling_midway.py`, and `a_cursor_ends_exactly_when_its_keys_are_spelt_otherwise`, which covers the upgrade.
