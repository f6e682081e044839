# Rooms for the leader

**The problem.** `core/leader/` had 12,600 lines in 42 parts side by side, with 11 imports that ran back up. `scheduler.rs` and
`run/mod.rs` stood just under the cap of 800 lines, and `Tuning` had 61 fields. The work on the commit path, on outages and on the
control log would all have met in the same files.

| option | why not, or why |
| --- | --- |
| A crate for each job | The compiler would keep the order. But all four lend each other `Pending` and `Contacts`, so most of the core would become public. |
| Folders by lane, as `late/` was | A lane is half clock and half rule for what a run waits for. The sender needs the first half, and the second needs the sender. |
| Folders by job, in an order that a test keeps | Chosen: `time`, `streams`, `control`, `commit`. Each may use only those before it. |

Two parts had to change sides for that order to hold. `late/` was cut into `time/lanes/` and `commit/late/`. The queue of changes to the
schema holds transactions, so it went to `commit/` and left the Paxos in `control/`.

**How we know that it only moved code.** The simulator hashes what a run sends and answers. Before and after, the hashes were the same:

| seeds | events | trace |
| --- | --- | --- |
| 100 | 11,238,212 | `296af7a7ee31af1a` |
| 20 with `--reshape` | 2,029,033 | `575f86654b3d2297` |
| 20 with `--retire` | 1,748,683 | `8a65428afa7908d8` |
| 10 with `--mixed --unique` | 890,699 | `12b7d7b9ed000811` |

A first comparison gave the same counts and other hashes. That build also had the next commit, which adds a field to the plan's
settings. Compare the very commit.

`Status` keeps its JSON, since the leader's part is flattened into it.
