# A restore left a silent gap in the feed

**How it showed.** A consumer went on from `seq` 50 in a restored cluster, and got 20 of 60 new bookings with no error (P30). The table's OID was the same, so the manual's check missed it.

**Cause.** A restore makes every feed count from 1 again, and a number does not say which history it is from.

**Fix.** [Cursors](../feed-cursors.md). A restored cluster refuses every bare `seq` but 0.

**Test.** `each_restore_of_a_backup_is_a_history_of_its_own` in `crates/tidemark/tests/sessions/feed.rs`.

**Cost.** Consumers of a restored cluster must use cursors. A backup without any table leaves no mark.
