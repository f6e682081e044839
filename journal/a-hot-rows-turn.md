# A hot row's turn is mostly waits for a core

**The problem.** A hot row's turn took [13 ms where 3 would do](what-refuses-a-block.md#a-turn), and `orm` at 25,000 a second had 8 to 13% of its bookings refused.

A trial build stamped each step of a turn at the busiest port, in its three nodes and in the load generator. Little of a turn is work, and hardly any is the cadence of entries.
The threads that it passes through wait for a core about as long as they run, while six of 32 cores are idle.

- **Sites leave their shares of the cores while the machine is nearly full** (`server/src/core_share.rs`). With shares, 19 runs had 7 to 48% refused. Without them, five had 2.6 to 4.3%.
- **A block that has stood in line goes ahead of its thread's other sessions** (`front/src/precedence.rs`).
- **Requests for windows and rows are not run ahead** on another thread. Nothing of those runs was kept.
