# Six schema statements left other data than in PostgreSQL

**How it showed.** One `USING` read the values that another had just computed. A new default went by the search path of CREATE
TABLE. A NOT VALID check was shown as valid, DROP SEQUENCE ignored a check, and `setval` below a lowered MINVALUE did nothing.

**Cause.** Each `USING` is a rewrite of its own. A table had one search path, a check had no flag, and only defaults counted as
users of a sequence. No site has the values that a new bound admits before the start.

**Fix.** The `USING` and the `setval` get `0A000`. Checks keep, show and dump NOT VALID. The search path and the sequence are
covered by [stored_names_are_looked_up_anew](stored_names_are_looked_up_anew.md) and
[stored_text_changes_meaning](stored_text_changes_meaning.md). The sixth case, `nextval` after `setval` and a savepoint, is
[rollback_takes_sequence_back](rollback_takes_sequence_back.md).

**Test.** `stored_texts.slt`, `catalog_of_relations.slt`, `sessions/search_path.slt`, `tidemark/stored_texts.slt` and
`tidemark/refused.slt` in `tests/sql`.

**Cost.** Those two refusals. A new field in a check's catalog entry.
