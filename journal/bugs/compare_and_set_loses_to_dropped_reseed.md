# A compare-and-set loses to a version that a lost port's retirement then drops

**How it showed.** Seed 802838027 with `--reshape --retire`, at `a5c2d1e2`, fails Serializability: T5486 at B was told that
a group's key is past version 26, but in the serial order it is at 25.

**Cause.** The store is at fault, and the model is right.

1. C writes version 25 of the key (10.8 s), and then 26 to 32 (12.7 s to 23.0 s).
2. B has fallen off C's stream, and C begins to reseed it (15.1 s and 22.0 s). No reseed is finished. C is lost (25.3 s).
3. T5486 compares with version 26 at B (25.7 s). A read of those rows is refused there, as 17.8 s behind C.
   But `is_past_version` (`crates/core/src/run/mod.rs`) skips the read rule. It finds a higher version in B's store, and the transaction commits.
4. `retire` keeps the copy with the highest record number (`Loss::source`). That is D's: record 147 and clean, against B's 128 and not clean.
   D's copy ends at version 25 of this key: the next write of it, at 34.9 s, is numbered 26, not counting the offset that SQL adds after a loss.

`is_past_version` assumes that any version in the store stays in the serial order. A version from an unfinished reseed does not,
if its writer is retired as lost and another holder's copy is kept. So a survivor's answer rested on a write that was dropped,
although P121 promises to keep whatever any survivor has read.

**What a user could see.** `UPDATE ... WHERE _version = N` changes no row, although in the history that is kept the row was at N.
The answer was true when it was given, and the fault cannot make a compare-and-set succeed. In this seed N is 26 and the kept
version is 25, so "no match" happens to be right in both histories. With N = 25 the same code would have given the wrong answer.

**Fix.** `is_past_version` takes no account of a version that only an unfinished reseed has brought (`Run::may_be_dropped`). The ordinary read then decides, and waits or is refused.

**Test.** `a_compare_and_set_does_not_lose_to_a_version_of_an_unfinished_reseed`, in `simulator/tests/promises/reseeds.rs`, fails without the fix. The seed passes too, but takes another
course from 3.8 s on, where an earlier compare-and-set is now refused. It was not staged through SQL or on real processes.

**Cost.** During a reseed, a compare-and-set that would have missed at once can wait, or get `55T02`. No format changes.
