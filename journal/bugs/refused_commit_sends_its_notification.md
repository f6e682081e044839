# A refused COMMIT had sent its notification

**Found by** an independent test of consumers.

**How it showed.** A block read rows at their owner and notified. Its COMMIT got `55T01` in a cut, and the notification was heard.

**Cause.** A block that had left only to read was taken to have no outcome, since only written rows counted as effects.

**Fix.** The owner reports a notification, and `transaction/effects.rs` notes it, so an unknown outcome is `40003`. The owner also [refuses that COMMIT](notify_goes_to_home_of_table_that_was_read.md).

**Siblings.** A notification in a rehearsal is noted in the same place.

**Cost.** None.

**Test.** The script of this name.
