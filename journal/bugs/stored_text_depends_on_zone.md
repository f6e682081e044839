# Stored texts were still read as if every session were in UTC

**How it showed.** In an independent review of the time zones, before any release had them. A view from a UTC session moved by eight hours when
it was made again from `pg_get_viewdef` in Singapore. And `retire --backup` rejected 7 of 20 rows, whose CHECK compared a `timestamptz` with a `date`.

**Cause.** Only an author outside UTC had offsets added to its literals. The load judged rows in UTC, and not in their writer's zone.

**Fix.** Every author's literals get offsets. That load passes over a check that has asked for the zone.

**Test.** `tests/defects/sql/stored_text_depends_on_zone.py`.
