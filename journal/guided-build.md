# A profile-guided build

## The problem

A node gets about 600 requests a second at peak, so its code is never warm: a booking's SQL takes 5 µs in a loop, and over 100 in a node. A trial on three sites found that
a build which lays the hot code side by side saves 22% of the CPU.

## How it is made

`deploy/guided/build` builds with counters, runs `deploy/guided/train`, and builds again. `./run package` packages that. Plain `cargo build` is as before.

| question | choice | why |
| --- | --- | --- |
| A stored profile, or two builds? | Two builds. | The profile is 37 MB, and goes stale with each commit and each compiler. |
| What to train on? | Four graphs, three styles, TLS, request ids, TPC-C, `verify` under faults, reports, bulk SQL, a backup and a restore. | The compiler makes what never ran small and slow. |
| How does a node write its counts? | That half of the build exits with its handlers. | A node normally skips them. Counters mapped to a file would survive a kill too, but have no targets of indirect calls. |
| How do the flags get in? | A wrapper round the compiler. | With `RUSTFLAGS`, cargo compiles RocksDB once for each half, and drops the flags in `.cargo/config.toml`. |

**What failed.** I began with whole-program optimisation in one unit as well. That build had not ended after 21 minutes on 32 quiet cores, and on a busy machine its first link
alone ran for over seven minutes on one core. It was given up without a figure, so whether it gains anything is not known.
