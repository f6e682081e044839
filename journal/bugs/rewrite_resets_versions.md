# A rewrite or TRUNCATE set `_version` back to 1

**How it showed.** A compare-and-set from five updates ago succeeded after `ALTER TABLE ... TYPE`, and overwrote them.

**Cause.** Both give the table new storage, which counts versions from 1.

**Fix.** A table has a `version_base` that is added to every stored version. Each step of a version is a change in the owner's
feed, so no key, deleted or not, has had a higher one than that feed is long. New storage raises the base past that length, which
a binary search of the feed finds without reading any row.

**Test.** `no_version_comes_back_in_new_storage` in `crates/tidemark/tests/sessions/new_storage.rs`.

**Cost.** A rewrite raises `_version` by more than one. TRUNCATE now counts as a read of the table. A new field in the table's
catalog entry.
