# A standby that had lost its fill never got the earlier request ids again

**Who found it.** An independent test of the operator's tools.

**How it showed.** A went back to a disk from before it became B's standby, and was reseeded. After a takeover, the repeat of an earlier payment ran again.

**Cause.** A holder drops a reseeded version that its place in the stream covers, unless the copy is newer than the version. That exception was made for tables, but not for request ids.

**Fix.** The ids count as being as new as their owner's private rows (`NewCopies::came_after`).

**Cost.** None.

**Test.** `tests/defects/disks/rolled_back_standby_lacks_request_ids.py`.
