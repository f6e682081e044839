# Upkeep and import's last step grew with the data

**Found by** reading, during two independent tests, of limits and of large tables. None of these was seen to fail.

**How it would show.** With very many sequences or tables, counters stay untold and dropped rows stay on the disk, and nothing says so. An import of over 130 million rows an owner never ends.

**Cause.** `tell_counters` and `clean_up` each read the whole catalog in one transaction, and their tasks dropped its outcome. `import` read every id, and then waited for the sites' proof under a timeout of 600 s.

**Fix.** From format 13 on a node finds the work on a snapshot, and names 64 sequences or 256 dropped tables to a transaction. A background task whose transactions fail for a minute logs that, with the reason (`front/src/upkeep.rs`).
`import` asks each owner only for its least and greatest id, if those are integers, and waits for the proof for as long as its node takes logins.

**Siblings.** The look for untold counters went through every sequence each second, on a thread of the sessions. A look that is long now moves off it, and takes a tenth of the time at most.

**Left.** An import that is killed during that proof begins the proof again, since a validation ends with its session.

**Test.** `much_garbage_is_removed_in_parts_and_an_index_only_with_its_retirement` in `crates/sql/tests/engine/indexes.rs`. The tests of `import` and of sequences cover the rest only at small sizes.
