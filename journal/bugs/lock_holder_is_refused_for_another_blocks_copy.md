# A lock's holder was sent back for another block's stalled copy

**How it showed.** While a port was cut off, the holder of an advisory lock got `55T02` for a read of its own site's row.

**Cause.** Another block had left the hint to start from an older prefix. Blocks with a demand on their position take no such hint, but the lock's demand was added after that was decided.

**Fix.** It is added first.

**Test.** The script of this name.
