# A publication that was made again dropped its unsent changes

**Found by.** An independent test of replication.

**How it showed.** A consumer that was away missed the rows from before the migration.

**Cause.** The terms went with the publication, and consumers ask by name.

**Fix.** A publication that gives up its name leaves its terms there, and the next of that name takes them over.

**Siblings.** Renames, swaps of two names, changes made while the name was free, and a consumer that is connected meanwhile.

**Cost.** One entry for each name that is never used again.

**Test.** `tests/defects/consumers/recreated_publication_drops_unsent_changes.py`, and `crates/tidemark/tests/tools/replication/migrations.rs`.
