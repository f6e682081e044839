# Two aggregates and a path differed from PostgreSQL's

**Found by** an independent test of the clients.

**How it showed.** `max` of equal `bpchar`s gave the last, `json_agg` broke the line before a NULL, and `'[]' #- '{a}'` failed.

**Cause.** Each is a special case in PostgreSQL that was not known.

**Fix.** They follow it, as do `min` and `jsonb_set`.

**Cost.** None.

**Test.** `tests/defects/sql/aggregates_and_empty_paths_differ.py`.
