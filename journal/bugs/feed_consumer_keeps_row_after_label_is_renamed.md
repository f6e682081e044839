# A consumer of the feed kept a deleted row after a label was renamed

**Found by.** An independent test of clients and connectors.

**How it showed.** The delete named the key by its new label, and the cursor still held.

**Cause.** Only changes of a table ended its cursors, and not those of its types.

**Fix.** A rename of a label or an attribute ends the cursors of every table that uses the type.

**Siblings.** An attribute that is added to a key's type.

**Cost.** Those consumers read their tables afresh.

**Test.** `tests/defects/consumers/feed_consumer_keeps_row_after_label_is_renamed.py`.
