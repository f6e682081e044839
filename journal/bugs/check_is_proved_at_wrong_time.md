# A CHECK with now() was proved as if it were 1970

**How it showed.** `ADD CHECK (day >= current_date)` was made over a row of 2020, and `CHECK (day <= current_date)` was refused.

**Cause.** Each owner tries the rule in steps of its index builder, whose programs had no time.

**Fix.** A step carries the time of the node that sends it. That is a little later than the statement's own `now()`, which keeps
`CHECK (created <= now())` from failing on rows that are inserted while the statement runs.

**Test.** `tests/defects/schema/check_is_proved_at_wrong_time.py`.

**Cost.** None known.
