# One start with a fast clock moves every site's time for good (open)

**How it shows.** By trying what the manual's "positions do not tell the date" excuses. B starts with its clock a year ahead while A is down. Once both run, A's positions are a year ahead too, also after B's clock is right. No answer is wrong.

**Why no fix is possible.** A site that is cut off must take its own writes. Alone, it cannot tell a wrong clock from a year's downtime. If it went on from its last position instead, the positions of a whole cluster that had been down would be behind for good,
and lags would be understated. Once it has committed at that position, its holders must pass it to read the row, and the serial order cannot go back.

**Test.** `tests/defects/core/fast_clock_moves_time_for_good.py`, which is expected to fail.
