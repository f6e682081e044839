# Taking the excuses out of the checkers

**A refusal now needs a cause, in the simulator and in `verify`.** A review had found that both would pass a store that refused three writes in four, and that the simulator never judged a deletion's freshness.

## What is demanded now

| checker | it passed | it now demands |
| --- | --- | --- |
| The simulator, of SQL | Eight refusals and `40003`, at any time | A fault within 5 s, or a cause that fits the code: the client's own timeout, a bound that the seed has lowered, a change of placement, or another client's change of the schema (`sql/causes.rs`). |
| | `42501` and `55T03`, if any placement of the run explained them | The one placement that was in force, if the sites had settled on it for the whole attempt. Answers are replayed under it too. |
| | A connection that went back, with any WARNING | That very WARNING, and a cause for a stall. |
| | Everything after the first write that a half-reseeded copy lacked | Only those rows are left out, with what is then made of them. |
| The simulator, of the core | An unknown outcome, or "unreachable", at any time | A fault or a change of placement within 5 s. |
| | A stale read of a deleted row, or in a scan that reached its limit | The rule of freshness, for each deletion that found a row, and up to a scan's last key. |
| | Any write with a deletion in it, without its eager peer | The peer, unless the deletion found no row. |
| | After bad lines, a fifth more messages than usual, on top of any rise in marks and comparisons | Each of the three within its own bound. In 120 seeds the other messages rose by 7% at most, and marks by 38%. |
| `verify` | Any refusal in a calm | None, unless the machine or its disk stood still. |
| | One success in four beside a fault | Three in four, and half of the reads fresh. |
| | Silence and refusals at the clients of counters | The same bounds as at the others. |

Most seeds have a fault in force nearly all the time, so the first rule would seldom bite. `simulate --calm` therefore has the real bounds and no fault, with every workload.
`verify --forward` now also runs under `"carry"` and beside `apply`.

## How the bars were chosen

We printed every refusal with its distance from a fault, and only then wrote the rules.

- Two runs of `verify`, on a machine with a load of 75 to 120, had no refusal among 120,000 attempts in calms. Beside faults, every write and read that needed nothing lost succeeded. Only freshness fell short, to 80% at worst in five runs, since a block keeps its first view.
- The core's own workload gets thousands of timeouts with no fault. Its programs hold leases and compute for seconds on purpose, so there only the outcomes that blame a fault are judged.
- Our first guess at the instant `53T01` in calm seeds was the new door. It was the simulator, which sheds one transaction in 200 by chance.

## What it found

No lost write and no wrong answer. These happen with no fault, and are now named causes:

- **Behind a queue of others' changes of the schema, a write gets `55T02` or `57014` after 2 s.** In one trace, three sites were each changing it.
- **Slow clients' retries can stall a healthy site.** In `--calm` seed 50, leases of 300 ms at two sites kept a third's clock standing for over 500 ms, so a reader went back with its WARNING.
- A repeat of a forwarded request gets `40003` in place of a refusal: while its owner's rows change hands, or at its own timeout or cancel.
- A COMMIT that a closing port has forwarded gets `40003` if that port is removed meanwhile.
- A write gets `55T01` when its peer begins a reseed. With no fault that takes a seed which keeps only a few hundred bytes of a stream (seed 838).

The two with `40003` showed only in 6 of 400 further seeds, after the first 240 had passed.

One failure was the check's own error, and explains the seeds in which "a log entry passes its bound". A change of the schema is not cut into pieces, and one entry both decided and sent it: 2,463 and 2,020 bytes, with a seed's bound of 5,260 for all. The events of such a change no longer count against the bound. We first allowed a flat 6,000 bytes for them, which an independent reader found too wide.

Another explains the "doubtful `55000`" of a unique index. In `--calm` seed 3100000187 other clients dropped its table three times, but only two of the provisional indexes had reached a disk, where the check counted them. It now counts the table's drops too.

## What is still lax

- The replay test passes "holds no copy" for any first attempt with an id, since it does not record whether `tidemark.at` was set.
- No planted mistake shows the new checks of deletions at work. That of refusals has one, and `verify` has planted records.
- Beside `apply`, `verify` passes a forwarded write's "one transaction may not write rows at ..." while its owner may lack a copy that it reads. One run had it once: the write was tried at a third site, which held all the copies. `55T03` would be the truer code.
- A lag is excused by the worst clock's error.
