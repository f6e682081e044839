# A wait for a core was taken for a wait for the disk

**How it showed.** On a crowded host, dense's leaders prefetched 45 to 65% of their bookings, which took one more core, although every row was in memory.

**Cause.** The store counted every seek of over 90 µs as waiting for its disk. A thread that loses its core in a seek takes as long. The leader then used more threads,
which lost their cores more often still.

**Fix.** A slow seek counts only if RocksDB's counter shows that it has read a block from a file (`store/src/state/waits.rs`). One that the page cache has served can still be mistaken.
We have not measured what the fix gains.

**Test.** `a_slow_read_counts_only_if_it_has_read_a_file`, in the same file.
