# One queue for all tests

CI took 48 minutes on 32 cores, and mostly waited. The lints, some fifty test programs, 738 defect scripts and a second build ran in turn. Each program waited for its
slowest test. A script takes 10 s and 2 s of CPU on average, so ten at a time kept two cores busy. [The runner's page](../tests/runner/README.md) says how it works now.

## Options

| option | verdict |
| --- | --- |
| More jobs for the scripts, and nothing else | It leaves the programs' slow ends, and a heavy script would count the same as one that sleeps. |
| `cargo nextest` | It has weights, but knows nothing of the scripts, so there would still be two queues. Debian 12 has no package of it. |
| Link the 33 programs of `crates/tidemark/tests` as one | Not done, and not measured. A process for each test already overlaps their ends, and one program would be compiled again for a change to any test. |
| **A process for each test, with a weight** | Chosen. |

**Weights come from CPU time that includes the nodes.** Those are started detached, so `wait` does not count them. A small watcher adopts them as a subreaper.
A test is given twice its average, since it works in bursts and some of it is timed. The simulator and the model read no clock, so they get that spare half, at the lowest priority.

**The searches for planted mistakes** ran on one thread, and any change to the core draws their lengths anew, so no table can foresee which will be the tail. They now try the same seeds
in batches of an eighth of those tried so far, and the first find in order counts. That wastes at most an eighth.

## The build

- The installs and the lints run beside it. Clippy has a folder of its own, since Cargo locks one, and is told that RocksDB is there, since it links nothing. From cold that took 12 CPU minutes.
- The lints first ran at the lowest priority. On a busy machine they had not reached the SQL crate after four minutes, so they would have become the tail.
- The next release is built inside the queue. It shares the build's libraries through `build-dir`, but has its own target folder, since it would otherwise replace the program under running tests.
- CI builds without debug information and incremental files.

## What it does not change

No seed, limit or assertion, nor the rules for `NOT STAGED`. The scripts in `alone.txt` and the upgrade still have the machine to themselves. `hostile` had it too, by being the
only test of its program. It used two cores on average, and now has a weight of eight. A Rust test had no limit in time, and is now stopped after three hours.

## A first trial

It ran on 11 cores, without weights, while other builds kept the machine's load between 50 and 130. It was stopped after 1,776 of the 2,350 tests, none of which had failed.
The first `times.txt` came from it. Such a load lengthens a test more than it adds to its CPU time, so it understates weights.

## Whole runs

Each is `.ci/run` in a fresh clone on 32 cores, with Debian's packages installed already. Times are in seconds.

| run | build and lints | queue | alone | all | tests |
| --- | --- | --- | --- | --- | --- |
| `b1b06e65`, beside other builds, with the first `times.txt` | 344 | 689 | 232 | 1,265 | 3 of 2,423 failed: two tests that were out of date, and [a bug](bugs/last_try_lacks_fence_of_index.md) |
| `3da600f3`, on a quiet machine, with that run's times | 251 | 472 | 235 | **958** | all 2,431 passed |

In the first, the next release's build had no line in `times.txt`. It started late, and ran for three minutes after all else. It now starts first, and is still the queue's longest job, at 465 s.
So that build is what to shorten next. The whole takes 325 minutes of CPU, or ten on 32 cores. A run on two cores has not been tried.
