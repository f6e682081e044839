# Checking the late lane

The late lane gave each site a second clock and three marks, and let a row move between the lanes. Random simulator seeds
covered it from the start. But seeds sample, the model check knew only one lane, and `verify` could not make a summary at all,
since each of its reads needs a whole row. These checks were written from the design and the code, after both.

## The model

`crates/model/src/lanes/` follows `rules.rs`, `site/notices.rs` and `site/frontier.rs` by hand, with no policy.

**The first try was too large.** Like the one-lane model, it kept every notice in a stream until it was delivered, each with the
marks before it. With three marks and nine kinds of notice, six of the searches were still running after 85 s. Three observations
shrank them without losing a counterexample, by the arguments in `lanes/mod.rs`: a row needs no values, a write can be the last
step, and only grants need take time. All of it now takes about 3 s.

| scenario | ticks | terms set, fences | also | states |
| --- | --- | --- | --- | --- |
| a lazy holder | 4 | 3, 2 | a postponement; no summary, a narrow one or a wide one | 171,924 |
| a holder on a backedge | 4 | 2, 1 | | 202,890 |
| one holder of each kind | 4 | 1, 1 | a postponement | 44,350 |
| a group of two | 3 | 2, 1 | each member has its own lanes | 197,717 |
| a new leader | 3 | 1, 2 | a failover | 41,884 |
| a reseed | 3 | 2, 1 | notices or grants are lost | 530,430 |

In all of them, lanes split and join as often as the ticks allow. None has a counterexample, and each of 24 planted mistakes has one.

**It found one gap.** The core asserted that an announced fence starts above the summary mark. That is not enough:

1. A row moves to the late lane from tick 2, while the summary mark is still 0. Its holder reads it through tick 1.
2. The writer announces a fence from tick 1, which is above the mark.
3. The row moves back to the early lane. The fence stays, and the write rule allows a late write behind it at tick 1.

The scheduler never asks for such a fence, because it also starts fences no earlier than the row's stay. But that was policy, and
safety must not rest on policy. The assertion in `take_own_notice` now demands it, and `FenceBeforeStay` keeps the counterexample.

**Two planted mistakes went unnoticed at first.** Joining the lanes while a row is still late is in fact safe, since all three marks
then move together. It was dropped. A reseed that keeps the holder's old terms is harmless on a backedge, where the writer waits
for a grant that never comes. It needs a lazy holder, so that scenario got one.

The design's own model planted two more that are no matter of the rules: an answer given before the present, and a connection that goes
back. The simulator's checkers and `verify` judge those. Ranges, large updates, the gap that a reseed leaves, and entries that a
failover loses while there are two lanes are also left to the simulator.

## Scripts

`crates/simulator/tests/promises/lanes.rs` has 21, for the cases that the design had only reasoned about. None found a wrong answer.
Each also asserts that its case arose. For example, the feed's script checks that a late write really entered the stream behind an early
write above it. The reseed's runs twice, and must fail when the end of a reseed drops the announced fences. Three more
mistakes were made by hand, and each failed its script: request ids looked up at the run's position, no pin for the summary mark, and
DDL answered by the holders' early clocks.

**One found a limit.** The design says that bookings stay local beside a slow port. With an eager peer 150 ms slower they do. At 300 ms
slower, on a link of 150 ms, one took 108 ms. A late write needs proof that its eager peers answered within the last 450 ms, and
that round trip is itself 450 ms. The promise to refuse a write 500 ms after a cut leaves no way around it, so the script asserts that a booking
is local up to 190 ms slower, and beyond that waits only for the excess.

## `verify`

The counters have tables and clients of their own, and are off unless asked for, so the lists are tested as before. The judge knows
nothing of summaries. It runs every transaction again on whole rows, so a predicate that was answered from a stale summary differs.
Eleven anomalies planted in a small record are each found. The store picks its own lanes, so the run also records `status`, and says
whether there were any.

**It can fail on a real cluster.** A build in which sell-outs took no fence gave 687 anomalies in 20 s. All were on the counters:
the lists and the tags, which were all that `verify` had before, kept every promise.

These runs found nothing. They used the default cluster of four sites, on a busy machine, at 5985df3 or just before.

| run | transactions | lanes |
| --- | --- | --- |
| `verify --lanes on --counters 4 --clients 1`, 100 s of faults | 90,436 attempts | 2,467 early commits, 3,129 behind a late fence, 9,179 at a turn |
| `verify --lanes auto --counters 8 --clients 0`, 170 s of faults | 325,160 attempts | on in 100 of 322 looks; 32 switches over the four sites |
| `replay --mix bookings --set 'settings.lanes="on"'`, 60 s of faults | 34,375 compared with PostgreSQL | at every site; 3,754 of 7,890 lone bookings local |
