# The feed showed a change of key as an update, if it came just before `ADD PRIMARY KEY`

**Who found it.** Reading the fix for [the feed's later key](feed_key_is_not_later_primary_key.md).

**How it showed.** A kept raising a row's id while B added the key. Hundreds of those changes were shown as updates of the new id, so a consumer that went by `seq` kept the old rows too.
A first try, with one update beside an open block that had the ALTER, was refused rightly.

**Cause.** An update was refused only if it was older than the key's index. The validation builds that some round trips before the key commits.

**Fix.** The table's entry keeps the position of that commit (`Table::key_added_at`). The statement cannot know it, so it stores the greatest position. That is read as the entry's own, and the next change of the table stores it so.

**Cost.** One optional field of the catalog, in format 11.

**Test.** `tests/defects/sql/feed_hides_change_of_key_before_its_commit.py`.
