# A repeat was told that it had no effect, after a migration

**How it showed.** The same bytes under a used request id got `55T06` after a change of a column's type, and `42703` or `42P01`
after a rename. A client whose first attempt had an unknown outcome would book again.

**Cause.** The fingerprint covered the values, which depend on the inferred types. And an error at Parse or Bind came before any
look at the id.

**Fix.** A second fingerprint covers parameters with inferred types as they were sent, and a repeat must match either. Before an
error of class 22, 3F or 42 at Parse, Bind or the start of a COPY, the session asks the leader about the id (`unless_committed`).
If its transaction began with this statement, the client gets `55T05` and the position.

**Test.** `a_repeat_is_recognised_after_a_migration` in `crates/tidemark/tests/sessions/request_ids.rs`.

**Cost.** New optional fields in a used id's record: about 8 bytes, and 17 more for each of the first 16 calls if any has inferred
types. Such an error takes a round trip to the leader. A repeat that fails at Parse is recognised by its text alone, and gets
`55T05` instead of the first answer. A driver that encodes the values by their new types, as asyncpg does, sends other bytes, and
still gets `55T06`. [A later fix](repeat_is_misjudged_after_migration.md) cured both, and replaced `unless_committed`.
