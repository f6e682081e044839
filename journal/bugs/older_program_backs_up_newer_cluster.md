# An earlier release's `backup` left things out, and said "Saved"

**How it showed.** By reading: `backup` checked only for an *older* cluster. The manual excused it.

**Cause.** A program saves what it knows of. That of `a4fe59d` knows no request ids, for one.

**Fix.** The nodes check, since a check in the program would do nothing for the two that exist. Every release's `backup` reads `tidemark.schema_dump` under `tidemark.at`. That now gets `55000`,
unless the session has said that it knows the node's edition of the dump. `DUMP_EDITION` must rise whenever a backup gains something.

**Test.** `a_cluster_refuses_the_backup_of_a_program_that_knows_less_than_it_holds`, in `tidemark/tests/backup/exactness.rs`.

**Cost.** Whoever reads the dump at a position by hand needs one SET, which the hint gives.
