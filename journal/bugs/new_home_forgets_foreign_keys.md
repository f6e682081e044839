# A new home forgot foreign keys

**How it showed.** After an heir had made itself a table's home, it could delete a row that another site's row referred to.

**Cause.** A key lists the pairs of owners between which references may exist. The rows got a new owner, and only the pairs that the present copies allowed were added for it.

**Fix.** When a table's rows change owners, the new owners take the old ones' places in those pairs, as parents and as children (`foreign_key::follow_owners`).

**Test.** `tests/defects/placement/new_home_forgets_foreign_keys.py` for the parent; `a_foreign_key_holds_after_the_heir_has_made_itself_the_childs_home` in `crates/tidemark/tests/sessions/placed_tables.rs` for the child.

**Cost.** A parent's site that holds no copy of the children now refuses the delete, as it does elsewhere.
