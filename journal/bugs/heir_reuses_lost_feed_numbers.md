# An heir gave out feed numbers that a lost port had given

**How it showed.** A consumer had read a port's feed up to 6. The port was retired as lost, and the best copy ended at 3. Pointed at the heir, the consumer got no error,
and missed the heir's first three changes (P29, P30). Where no site had a copy, it missed six.

**Cause.** The heir counted on from its copy, and cannot know how far the port got.

**Fix.** The [version floor](heir_reuses_lost_versions.md) is added to every `seq` of those owners too (`sql/src/run/views.rs`). An `after_seq` below it gets `55T04`,
as after TRUNCATE, except 0: that reader has seen nothing. [Some numbers must be skipped](lost_port_raises_numbers.md), and a consumer that has seen lost changes must start afresh anyway.

**Test.** `tests/defects/placement/heir_reuses_lost_feed_numbers.py`.

**Cost.** Every consumer of those owners' feeds gets `55T04` once, even one that had seen no lost change, and even for a group that others went on with. The changes that
were kept can still be read, under their new numbers. Those owners' feeds begin at 2^34 + 1 for good, except [in tables that are made later](new_table_skips_lost_ports_numbers.md).
