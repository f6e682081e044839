# A copy counted a lost port's lost changes in its feed

**How it showed.** Seeds 310046015 and 310094038 with `--reshape --retire`, on the day that those runs were added. After a lost port's retirement, one copy gave a change the `seq` 238 that
the others gave 188 (P29). A consumer there gets `55T04` for changes that are kept, and one that goes on at another copy skips changes or gets them twice.

**Cause.** The feed is trimmed by segments, each of which remembers how far every writer's changes had got when it was closed. Removing a copy forgot its feed, but not what the segments said of it.
That does no harm while the writer lives, since a later copy gets at least as far. But here a copy was being added when its writer was lost, and had heard more than the copy that was kept.
The change was undone, and the site got the rows again, as heir or by a later change. When the old segment aged out, an hour later by default, the site took all that it had once counted for gone.

**Fix.** Forgetting a copy's feed takes it out of the segments too (`forget_fragments` in `core/src/site/feed.rs`).

**Test.** `changes_that_only_an_undone_copy_had_are_not_counted_when_they_grow_old`, in `simulator/tests/promises/dropped_copies.rs`.

**Cost.** None. A feed that has already been shifted stays so until its copy is dropped and added again.
