# A change of the parent's type let a deferred check pass

**How it showed.** Under a deferred foreign key that was `NOT VALID`, or with `tidemark.trust_existing_rows`, a block deleted a parent, changed the parent's key from `date` to `timestamp`, and committed. The child was left without its parent. PostgreSQL refuses the ALTER.

**Cause.** The waiting check keeps the key's values in the old type, and at COMMIT they matched no child. Only a change of the child's table was refused. A valid key hid this, since it is proved again.

**Fix.** A change of type that rewrites a column which a foreign key refers to gets `55006` while that key's table has a check waiting (`set_type` in `crates/sql/src/ddl/column.rs`).

**Test.** `tests/sql/sessions/deferred_keys.slt`.

**Cost.** That refusal, also where the waiting check comes from a write to the child, which PostgreSQL allows. `SET CONSTRAINTS ALL IMMEDIATE` clears it.
