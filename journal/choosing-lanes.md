# Learning the lanes from the traffic

**The problem.** The SQL and the cluster file must not change, so the store has to find out for itself which tables should be late, with which
summaries, and whether two lanes pay at all. The compiler knows what each read uses. Only traffic shows which reads are of other sites' rows, and
how often a write changes what they use. A wrong choice is safe, but it can double a replan's wait for no gain.

## Who decides

| | |
| --- | --- |
| Each site for itself | A summary helps the *readers*, at other sites, and costs the writer. No site sees both sides. |
| Every site proposes, and gossip merges the proposals by taking the widest | That is how the period spreads. But a merge can only widen, so every site would have to agree before anything could be undone, and one site's rare query would decide for all. |
| **One site adds up all reports, and decides** | One view of costs and gains. While that site is away the choice stays as it is, which costs only speed. |

The first site in the order decides (e7226e4). Each leader samples about 200 commits in each 700 ms. It reports their *shapes*, which are the tables that
each wrote and read, and how often each candidate summary would have changed. The choice spreads in pings, and is in every site's log, so it outlives a restart.

## How it decides

The design note had thresholds: a table is early if most writes change its summary, or if 1% of writers touch it beside an early one. Those are
guesses about freight, and they ignore the network. I used a rough cost instead (`chooser/costs.rs`). Each shape waits nothing, a turn, or some periods,
and a greedy search moves tables between the lanes for as long as the mean falls. The same traffic then rightly gets two lanes on `dense.toml` and one on `cluster.toml`,
when every booking reads exactly.

- Lanes go on if they would cut the waits to 65%, and off above 90%. A change must be proposed twice in a row, and each switch doubles the time before the next.
- No choice may slow a kind of transaction that makes up a quarter of the writers. A mean alone would trade another business's main transaction for a cheap gain elsewhere.
- A clamp is rounded outward, so that `free >= $1` with changing parameters soon stops changing the summary.

On freight, the lanes split about 3 s after the load begins.

## What it gets wrong

The costs are rough. With every booking exact on `mutual.toml`, two lanes give a p99 of 143 ms and one gives 173. That gain is near the threshold, so the
store settles on either, depending on the run. `lanes = "on"` pins the better one.
