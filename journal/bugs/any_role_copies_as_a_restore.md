# Any role could have its COPY treated as a restore's

**How it showed.** A role with only `INSERT` on a table set `tidemark.restoring = on`. Its COPY then stored a `"char"` beyond ASCII, which is otherwise refused because it [sorts wrongly](char_beyond_ascii_sorts_wrongly.md).

**Cause.** The setting lifts two limits on COPY. The one on a row's size also asked for an administrator, and this one did not.

**Fix.** In a COPY the setting counts only for an administrator, as it already did everywhere else.

**Test.** `tests/defects/security/any_role_copies_as_a_restore.py`.

**Cost.** None. A restore runs as an administrator.
