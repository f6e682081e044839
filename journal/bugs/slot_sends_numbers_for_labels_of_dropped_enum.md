# A slot sent numbers for the labels of a dropped enum

**Found by.** An independent test of replication.

**How it showed.** After the usual migration of an enum, a consumer got `35184372088832` for `booked`.

**Cause.** A former storage was completed with the present types, and a missing one passed its ranks through.

**Fix.** [The catalog's past](../slots-and-the-past.md) keeps a type that is altered or dropped. With no record, the slot gets `55T04`.

**Siblings.** Renamed labels, added attributes, and enums in arrays, composites and domains.

**Cost.** Up to 1,024 more entries in the catalog. A consumer that is behind by more gets `55T04`.

**Test.** `tests/defects/consumers/slot_sends_numbers_for_labels_of_dropped_enum.py`, and `crates/tidemark/tests/tools/replication/migrations.rs`.
