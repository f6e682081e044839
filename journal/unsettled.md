# Seen or suspected, and not yet settled

This is the place for what has been seen or suspected, and has no script yet. The open bugs that have one are in the [README](../README.md#known-issues).

- **A garbled message from its own site can stop a node as if its disk were foreign.** `cargo run -p tidemark-fuzz --example fuzz -- peer 1 10075`, at about `e2cd1c86`,
  ends with "its rows and its log come from different clusters". A new log keeps the first id that it is given, so a garbled id is the likely cause. It was not traced.
