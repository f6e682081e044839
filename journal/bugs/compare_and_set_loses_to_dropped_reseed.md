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

**How sure.** Fairly sure, from the trace and the code. The trace does not print the version that B found. That it came with the
reseed is inferred from B's lag and its unclean end. It was not reproduced through SQL or with real processes.

**Fix.** Not fixed: it was found after the code was frozen. One to try: `is_past_version` says false for a version whose writer's
reseed is unfinished at this site, so that the ordinary read decides.

**Test.** The seed, which still fails. There is no script, and CI does not run it as an expected failure.

    cargo run -p tidemark-simulator --example simulate -- --seed 802838027 --reshape --retire
