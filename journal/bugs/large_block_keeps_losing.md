# A large or long block kept losing its row

**Found by** a review of the manual's exceptions (P21).

**How it showed.** Beside a steady writer of its row, a block of 20 KB, or one that computed for 10 ms, got `40001` at every try.

**Cause.** A retry asked for a lease by sending all its statements to the leader as a rehearsal. If that was too much work, it asked for nothing.

**Fix.** The request names the block's rows anyway. So it now goes with only those statements that fit in 16 KiB, or with none if the block is long (`Transaction::cheap_calls`).
A whole rehearsal was rejected: an idle connection would keep up to 80 MiB for it, and the leader would run a bulk load twice more.

Only the third try asks. A long COMMIT that has a lease takes the whole site, and is refused if many writes wait. After one chance loss, a plain retry does better.

**Cost.** Other writers of those rows wait for that turn, 300 ms at most, even if the block is too long to use it. [Some blocks still lose](block_without_turn_keeps_losing.md).

**Test.** `tests/defects/sessions/large_block_keeps_losing.py`. All its blocks lost eight times before, and commit at their third try now.
