# A site that wakes must not trust its copies

**The problem.** An outside test cut off a site's upstream writer, and then paused or restarted the site. For a moment after it woke,
its writes committed on copies of any age. They were serializable, but far in the past, and the documents promise a refusal.

A clock stands at its upstream's last mark until that site is left behind, which takes half a second of silence. A node that has not
been running rightly blames nobody for that time, so it started the half second afresh. Meanwhile its clock stood at a mark that
might be an hour old, and at that tick every copy counted as complete.

## Options

| | |
| --- | --- |
| Count the pause against the upstream site | A leader that woke would leave healthy sites behind, and refuse their readers, after every pause and every election. |
| Refuse a write whose position is too old | That also refuses every write below a site that is slow but still followed, which the design allows. |
| **Let writes wait until the marks are known** | Costs nothing when the marks are current, and at most the usual half second when they are not. |

I chose the third (3192c8a). After a pause or an election the clock is *in doubt* (`leader/time/following.rs`). The doubt ends when each followed
site has proved to be current, stalled, or only slow. The clock's target at that moment becomes a floor, and no write runs below it.
The floor is needed because the clock reaches its target in steps, and would otherwise run the waiting writes at the first, old tide.
The late clock uses the same type, so it has the same protection.

`a_site_that_wakes_or_restarts_does_not_write_on_a_copy_that_stalled_while_it_was_away` fails without the change.
