# A busy consumer lost its slot to a second one

**Found by.** An independent test of replication.

**How it showed.** After 4 s with a full socket, both were sent the same changes.

**Cause.** The slot was renewed only between writes to the socket.

**Fix.** A write waits half a second at a time. In between, the sender renews the slot and takes feedback.

**Siblings.** Feedback that was not read while the socket was full.

**Cost.** None.

**Test.** `tests/defects/consumers/busy_consumer_loses_its_slot.py`.
