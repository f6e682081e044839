# A cursor showed a composite type's old attributes

**Found by** an independent test of the fixes to slots and locks.

**How it showed.** After its own transaction had renamed or added an attribute, a fetch gave the old ones.

**Cause.** Of the forms of `ALTER TYPE`, only `RENAME VALUE` outdated a cursor.

**Fix.** Any change of an attribute does so too, and the fetch gets `0A000`.

**Cost.** It refuses any cursor that uses one of the user's types, not only the changed one.

**Test.** `tests/defects/consumers/cursor_shows_attribute_from_before_change.py`.
