# Reads that wait for a copy

**The problem.** A connection never reads from before its last transaction. So a quote that follows a booking on its terminal must wait until the other
ports' sailings are complete through that booking, which takes up to a link. Every new view woke every such read, and it ran again from the start, only to be sent back by the same mark.
A node has about 250 views a second. On five sites with 3,000 terminals, 7% of the quotes took over 10 ms and 1% over 50, so each of those ran between 3 and 13 times.
It showed in the profile as the core thread waking client threads from `watch::Sender::send_replace`.

| option | why not, or why |
| --- | --- |
| Sleep for as long as the copy is short of what is needed. | Marks come in steps, and with one lane a whole tide at once. It would add to the wait. |
| Stop the run at the first obstacle that is too old. | It saves half of each run, and no wake-up. |
| Let the woken task look at the view before it runs. | It saves the runs, but a wake-up costs about as much as a run. |
| **The read names the mark or fence that stopped it, and whoever publishes a view looks at that.** | Chosen. It costs the core thread a look-up for each waiting read and view. |

The hint (`core/src/read/awaited.rs`) decides nothing but when to try again. A gap, a fill or prepared rows give no hint, and those reads still try on every view.
A wait can also end in ways that the hint does not know of, as when a table leaves its lane or a copy comes to count as stalled. So a read tries again after 50 ms in any case.

**What it gains.** On those five sites, on a crowded machine, client threads took 186 µs a transaction against 208, while the other threads differed by 7% in the same direction. So about 8 µs.
On dense we could not measure it: its terminals pause for four times as long, so far fewer quotes wait. We had guessed 25 µs. It stays because the cost without it
grows with the number of waiting reads times the rate of views, and both are highest when a link is slow.
