# A constraint was proved under a type's old labels

**Found by** an independent test of changes to types.

**How it showed.** A migration renamed an enum's labels and added a CHECK or a partial unique index. Both were made over rows that
broke them.

**Cause.** A trial is text, which each owner compiles under the committed catalog.

**Fix.** A change to a type ends each trial that reaches the type (`ddl/tried_types.rs`). A statement whose own transaction has ended
its trial gets `0A000`. No format changes.

**Siblings.** Renamed attributes and types, changed attributes, a domain that is made anew or gains a constraint. A new label ends
only a trial that lists labels or calls a function. Another table's row type is not followed.

**Cost.** On a table that other sites write, such a migration needs two transactions, even if the renamed label is not in the expression.

**Test.** The script, and `proofs_follow_the_types_that_they_reach`, which also has the migrations that must work.
