# Windows: a hot block waits before it reads

**The problem.** A booking sent by an ORM had 44% refused at peak. It read a partner's exact row, waited at COMMIT for its turn, lost, and then held the site's clock for its retry.

It now waits first. [The manual](../docs/transactions.md#windows) says what users see, and `crates/core/src/leader/commit/windows.rs` how it works.
