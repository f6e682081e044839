# A paused node refuses a plain read

**Found by** an independent test that recorded requests under faults.

**How it showed.** After a pause of 2.5 s, one or two of 200 readers got `55T02`, which named a lag of some milliseconds.

**Cause.** After a try that had to wait, the session read the clock again to see whether its 2 s were over. A pause between the two made the old refusal final.

**Fix.** The default limit is judged as of the try. So only a try that is made after the limit can refuse. A client's own timeout still covers everything.

**Cost.** At most one more try.

**Test.** `tests/defects/core/paused_node_refuses_plain_read.py`. The bug is a race, so the script can also pass without the fix.
