# A given id repeats a version at another owner

Found by looking for [the same mistake](version_repeats_when_row_changes_owner.md) elsewhere.

**How it showed.** Under `tidemark.accepts_ids`, an id was deleted at one owner and given to another's row. It started at 1 again.

**Cause.** A new row started only above its own owner's deletions.

**Fix.** From format 11 on, under that option, it starts above every deletion from the table that its site knows of, and above its own transaction's deletion of that id (`Access::put_given`).
That covers all that the site itself deletes, and what has reached its copies. Nothing waits, which an earlier attempt had taken to be necessary.

**Cost.** Under that option, a deletion at one owner raises the first version of the others' new rows, whatever their ids. Looking for the id's own deletion would not do, since those are collected.

**The rest** was thought to have no fix. A site that holds none of the first owner's rows must still insert, and cannot know where to start. But nobody need see the version meanwhile.
So `_version` gets `0A000` while the option is on, and turning it off raises every version above all that were shown. The refusal comes when a statement runs, so that a restore can still make its views.

| other option | why not |
| --- | --- |
| Refuse only comparisons | A client can read the version and compare it itself. |
| A range of versions for each owner | A row that moves takes its version into another's range. |
| Raise by the highest version there is | No site knows it, for rows that were deleted elsewhere. |

A table that was made with the option has shown none, and is not raised. Nor is one that `import` or `retire --backup` loads: those give ids back to the rows that had them, and other ports' compare-and-sets must go on meanwhile.

**Tests.** `tests/defects/sql/given_id_repeats_version_at_other_owner.py`, and `given_id_ignores_known_deletion.py`.
