# A function that locks a row cost its block a fourth try

**How it showed.** A booking of two legs took four tries, if it locked each sailing in a function that can write but did not.

**Cause.** Such a call is confirmed before it queues for its row. A try that lost there had never queued, so its retry's lease lacked the row.

**Fix.** The rows that the call selected count for the retry too. Each further leg still costs a try, since a try ends at the first row that has changed.

**Test.** The script of this name.
