# A gate of five minutes, and scripts that must stage their faults

`./run test` took 27 minutes on 32 cores, so changes were merged on a few chosen tests. And 204 of the 354 defect scripts could end
`NOT STAGED`, which passed. A change of timing could have disarmed any of them unseen.

## What the gate runs

These were measured at four threads, on 32 cores with a load of 40 to 60. The CPU time leaves out nodes that a test starts detached.

| tests | CPU s | wall s | in the gate |
| --- | --- | --- | --- |
| all unit tests, and `seats` | 17 | 32 | yes |
| the simulator's 336 scripts | 534, the longest 60 | | yes |
| random seeds | 0.9 each, 1.9 with `--mixed` | | 300 and 40 |
| the SQL engine; the store | 33; 19 | 24; 38 | yes |
| `sessions`; `node` | 25; 19 | 105; 33 | yes |
| `faults`, `tutorial`, `sql_scripts`, `protocol` | 9 | 40 | yes |
| `stored` | | 45 | yes |
| defect scripts in `sql` and `backups` | | 345 in all, the longest 29 | yes |
| the other 268 defect scripts | | 3,460 in all | no |
| planted mistakes | 946 | 431 | no |
| the model | 151 | 92 | no |

The simulator's scripts are the best buy: they cover every kind of fault, and use all cores. The mistakes and the model test the
checkers and the design more than a change. The gate also leaves out the fuzzers, the other tests on real nodes, and all that needs
Java, npm or a browser. The steps run one after another, since tests on real nodes are timed and the simulator would starve them.

`cargo nextest` would overlap the binaries' slow ends. Debian 12 has no package of it, so everyone would have to compile it first.

The first trial of these tests found a fault that had been merged: an inherited setting took one of a session's 100 custom ones.

## `NOT STAGED` fails

| option | why not |
| --- | --- |
| Fail at the first miss | If each of 204 scripts missed once in 1,000, one run in five would fail for nothing. |
| Stage again until it works | A disarmed script would never end. |
| List every script that looks like a race | Each listed script can be disarmed unseen. |
| **Three attempts, the later ones alone** | Chosen. A disarmed script misses all three. |

This is not a fault test that is run until it passes: `DEFECT` and a crash are final, even if the script says `NOT STAGED` afterwards.
But many scripts call a failed `retire` or `backup` a miss, so a rare failure of those can pass at the second attempt. Each miss
is therefore printed with its log, and named at the end. At most 12 scripts are staged again, so a broken build fails in the usual time.

All 354 staged at the first attempt at `d723344f`, four at a time on that busy machine. So the four in `races.txt` come from reading.
Two need a machine that is fast enough, and two must catch a cluster in a state that soon passes.

## `truncate_passes_summary_unfenced`

It had said `NOT STAGED` at `d723344f`. The first guess was that the schema's fence now got its TRUNCATE refused. It did not.

The script waits 40 s for a summary of `slots` to be chosen. The chooser does nothing below 100 writers in counts that fade by 0.7
a second, which is 30 commits a second. With one lane, each client commits about once in a round trip of 150 ms, so six make about 38.

| clients | seconds until the summary |
| --- | --- |
| 2 | never |
| 6, as it was | 8.4, 8.9, 9.1, 22.5 |
| 30 | 3.1 to 3.6 in five runs |

The miss itself did not recur with six, so this cause is inferred. Now 24 more clients write until the summary is in force, and stop
before the change. The load during the change is what it was. The script also demands both of its changes, where one used to do.
