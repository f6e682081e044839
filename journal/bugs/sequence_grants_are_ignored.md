# Grants on sequences are ignored

**Still open.** No fix has been tried. It can leave gaps in a sequence, or use a short one up, but never gives a value twice.

**How it shows.** A role with only `USAGE` on a sequence gets `42501` from `nextval`. A role that may write any one table can draw from every sequence.

**Cause.** Sequences have no grants: drawing goes by whether the role may write at all. A REVOKE gets `0A000`, but `GRANT USAGE` is accepted.

**Test.** `tests/defects/sql/sequence_grants_are_ignored.py`, which is expected to fail.
