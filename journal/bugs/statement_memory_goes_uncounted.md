# Tables' definitions and COPY's fields went uncounted

**How it showed.** 10,000 mentions of a table with long comments, or one COPY row of `1e1999`s as jsonb, took a node past five times its
budget.

**Cause.** A plan keeps a decoded definition for each mention, but counted only its expressions. COPY converted all of a row's fields before
anything counted them.

**Fix.** Each definition that is looked up counts toward the statement's limit on nodes. A COPY row gets `54000` once its values pass 80
MiB. That row is still not reserved from the pool, and its conversion cannot be interrupted.

**Test.** `each_mention_of_a_table_counts_its_definition` and `a_row_of_a_copy_is_counted_as_it_is_converted` in
`crates/tidemark/tests/sessions/limits.rs`.

**Cost.** None known, beyond those refusals.
