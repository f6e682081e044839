# A load on a thin line gets that port's bookings refused (open)

**Found by** [the trials of bad lines](../bad-lines.md). The manual admitted it, and no script showed it.

**Cause.** A writer has one stream, and a mark says that every earlier update has come. So it cannot pass the load, although the bookings read another table.

**Why it stays.** Three ways were looked at, and none was built.

| option | why not |
| --- | --- |
| Slow the load | Every port would load at the pace of [the thinnest line](../slow-is-not-lost.md). |
| Send a large update's pieces beside the stream | That helps only one large transaction, and only until its commit, which must still wait for them. |
| A stream and marks for each table | This would cure it. But a holder would then have one table of a transaction without the other, and retiring a lost port, reseeds and request ids all rest on one gapless stream. |

**Test.** The script of this name, which is expected to fail.
