# Keeping a hot row busy

**The problem.** `orm` at 25,000 a second had 8 to 13% refused. [The hottest row](what-refuses-a-block.md) needs 142 blocks a second, served 40 to 60, and was idle for 40% of the time.

## Why it was idle

1. **A block that went ahead of its marks had the row meanwhile,** or one of its four passes. Marks are often late, so blocks whose marks had come waited behind it.
2. **Every site left its stop at the same time,** and then waited a link for its partners' marks: 40 to 50 ms of each 96 for most partners.
3. **The next grant could miss the COMMIT's entry.** It took its place among hundreds of woken requests, and a poll ends after half a millisecond.

Now a block with a rival gets no head start, the clock waits for up to 50 ms for blocks that are at work (`overrun.rs`), and a freed row goes to its waiting writers and its next holder in one poll.
With the three hottest voyages in the simulator and a turn of 6.8 ms, that took the refusals from 288 to none.
