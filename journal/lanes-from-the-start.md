# Lanes from the first booking

**The problem.** The chooser wanted 100 writers in counts that lost 30% every 0.7 s. So under 43 writes a second the lanes never came on, and dense at 50 a
second had a booking p99 of 376 ms. The largest carriers book less than one box a second. A cold start also took 3 to 4 s at any rate, a small port's
first booking waited a lead for its fragments to move, and nothing was chosen while the first site was away.

## What changed

| change | what it mends |
| --- | --- |
| The counts fade only down to 300 writers | The low rate. A busy cluster forgets as fast as before. |
| The verdicts that the wait for holders uses also give the first choice (`foresight.rs`) | The cold start. The compiler's summaries come with them, so `free > 0` is promised before anyone asks. |
| A site's own fragments move when they are chosen | The first booking of each port. |
| Reports are answered, and go on down the order until one is (`reporting.rs`) | The first site. |
| A site that samples a first consulting write says so itself | Plain SQL waited for holders for two looks of the chooser. |

The choice is also left out of a ping if the receiver has it. With every private table listed, it would have been most of the bytes.

## Options that were left

| option | why not |
| --- | --- |
| Feed the functions to the cost model as samples | It needs their frequencies, and a load of 10,000 small INSERTs would outvote any guess. So the first choice stands until samples show a read of another site's rows, and the samples from before that are dropped. |
| Two lanes from the first consulting write in plain SQL | If that write is a replan, the plans become late, and every booking takes a turn until 100 have been seen. `late_tables` is there for this. |
| `late_tables` pins the lanes for good | It is also for hot counters that nobody should wait for, where one lane may be better. So samples may overrule it, unless `lanes = "on"`. |
| Every site decides from its neighbours' reports | They would differ, and the latest choice wins everywhere. |
| Move every fragment at once | One without a summary that nobody writes would make its readers take turns for nothing. Those still move at their first write. |

## What I got wrong

I first let sites only add to the choice, since that cannot flap. But `book` is created before `lease`, and in between `pools` looks like a table that no
function writes. So a site may also take tables out, and the choice names the change of the schema that it goes by. A site with an older one abstains.
