# The next heir confirmed a request that was in doubt

**Who found it.** An independent test of the operator's tools.

**How it showed.** P was lost to H, which had an id from a backup and a copy that lacked its write, and said `55T07`. H handed over to K, which gave the first answer and had no row.

**Cause.** A restored id has [a bare receipt](restored_request_repeats_at_heir.md) at its own position. That names no parts, so it counted as kept, and its fate replaced the row's.

**Fix.** A receipt can add doubt to an id's row, and never takes any away.

**Cost.** None.

**Test.** `tests/defects/takeover/next_heir_confirms_request_in_doubt.py`.
