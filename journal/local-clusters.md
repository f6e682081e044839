# Running a cluster on one machine

**Problem.** `up` must leave no stray process, even when it is killed, and even for nodes that `fault start` brought back
or `fault pause` froze. Tests and benchmarks start many clusters on one machine at once, and kill their nodes.
These choices were reasoned and then tested (`crates/tidemark/tests`); the options that lost were not built.

**Finding the nodes.** A pid file can outlive its process, miss one if the writer dies between the spawn and the write, and
point at another cluster's nodes when a folder is copied. So nothing is recorded: a node is a process whose command line
names one of this folder's data folders. That works even after the folder has been deleted. It ties `up` to Linux.

**Stopping them.** A signal on the parent's death misses nodes that `fault start` began. A supervisor would have to outlive
`up --detach` and take requests. Instead a small guard process watches `up`, or the process given as `--stop-with`, and
runs `down` when it is gone.

**Ports.** Probing for free ports is not enough: a killed node's port is free, and it will want it back. Clusters take
blocks of 100 below the ephemeral range. Listening on a block's first port settles a race between two `up`s, and a link in
/tmp keeps the block for as long as the cluster's folder exists. The links were first under TMPDIR, and within minutes a
benchmark with another TMPDIR took a stopped cluster's ports. Another user's program still can; `up --new-ports` moves on.

**Gone means gone.** A killed process's first thread shows as a zombie while the others still hold its files, so
`fault kill` waits for the thread count too.
