# One site could supply every owner's rows to a backup

**How it showed.** By reading: a site that has been taken over says that it writes another's rows, is asked for them, and sends
what it likes.

**Cause.** The rows were checked to be of the owner that was asked for, but the first site that called itself that owner's writer
was asked.

**Fix.** A site is asked only if every site that knows the owner names it as a writer (`backup/owners.rs`).

**Test.** `no_site_is_asked_for_rows_on_its_own_word_alone` in that file. No forged node was run.

**Cost.** A backup starts again if the sites disagree on all of an owner's writers, as they may for a moment in a hand-over. A
member of a group is still believed about the group's rows, and any site about its own sequence values.
