# CREATE UNIQUE INDEX hung if two other sites were cut from each other

**How it showed.** The statement waited without limit, and all sites refused duplicates meanwhile.

**Cause.** A builder whose steps were refused tried again in silence. The session gave up only if its own site could not reach
some site.

**Fix.** A builder whose steps for a validation have failed for 10 s writes the error in a note (`ValidationStep::Report`), and
the statement fails with it. Overload and timeouts do not count.

**Test.** `tests/defects/schema/unique_index_hangs_on_cut_between_others.py`.

**Cost.** A new step and a new kind of note. A cut of over 10 s now fails a statement that would have outlasted it.
