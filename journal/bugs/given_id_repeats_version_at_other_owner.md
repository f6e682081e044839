# A given id repeats a version at another owner

**Partly open.** Found by looking for [the same mistake](version_repeats_when_row_changes_owner.md) elsewhere.

**How it showed.** Under `tidemark.accepts_ids`, an id was deleted at one owner and given to another's row. It started at 1 again.

**Cause.** A new row started only above its own owner's deletions.

**Fix.** From format 11 on, under that option, it starts above every deletion from the table that its site knows of, and above its own transaction's deletion of that id (`Access::put_given`).
That covers all that the site itself deletes, and what has reached its copies. Nothing waits, which an earlier attempt had taken to be necessary.

**Cost.** Under that option, a deletion at one owner raises the first version of the others' new rows, whatever their ids. Looking for the id's own deletion would not do, since those are collected.

**No fix is possible for the rest.** A site that holds none of the first owner's rows, or is cut off from it, must still insert. Its row must start at 1 if nothing was ever deleted, and higher if that id was.
It has the same messages in both cases. Move a row by UPDATE.

Two more cases are not covered: an id that a sequence gives again after the option is off, and the jump from a lost port at only one of the owners.

**Tests.** `tests/defects/sql/given_id_ignores_known_deletion.py`. `given_id_repeats_version_at_other_owner.py` has the site with no copy, and is expected to fail.
