# One statement takes a small node far past its budget (open)

**How it shows.** By trying what the manual's "these can still take a node past its budget" excuses. On a budget of 128 MiB, one DO block with nine large variables takes the node to over twice that (P64).

**Cause.** A transaction may take 384 MiB whatever the budget is (`server/src/memory.rs`), because 100,000 rows in one `INSERT ... VALUES` need that, and are promised (P8).

**Why it stays.** On such a budget the two promises contradict each other. Lower floors break P8. Refusing a budget under 1,280 MiB stops clusters that run today. The cure is to compile and keep a transaction's writes on disk, which is not built.

**Test.** `tests/defects/memory/small_node_passes_its_budget.py`, which is expected to fail.
