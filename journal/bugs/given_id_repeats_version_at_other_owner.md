# A given id repeats a version at another owner

**Open.** Found by looking for [the same mistake](version_repeats_when_row_changes_owner.md) elsewhere.

**How it shows.** Under `tidemark.accepts_ids`, an id is deleted at one site and inserted at another. It starts at 1 again.

**Why it has no fix.** The second site need hold none of the first's rows, and may insert while it is cut off, so it cannot know how high that id got. Between two owners that one site writes it could know, but a group's insert would then wait for every other group's deletions. That half was not built. Move a row by UPDATE.

**Test.** `tests/defects/sql/given_id_repeats_version_at_other_owner.py`, which is expected to fail.
