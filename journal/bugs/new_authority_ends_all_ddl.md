# Replacing the authority in the middle of a change ended all DDL

**How it showed.** With `admin_sites`, if the nodes were stopped while a change was being decided, and started under a new
authority, no change ever committed again.

**Cause.** The other sites had accepted the proposal, and passed it back with their promises. Its signature was of the old
authority, so their reports were dropped.

**Fix.** A reported proposal needs no signature if it is the very one that this site has prepared or accepted (`Trust::admits`).

**Test.** `tests/defects/schema/new_authority_ends_all_ddl.py`.

**Cost.** None known. Another of the `admin_sites` that never saw the proposal cannot finish it, and waits for the origin to.
