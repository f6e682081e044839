# A lost port of a very large placement could not be retired

**Found by** an independent test of the operator's tools at large sizes.

**How it showed.** With 150 groups and 1,000 listed tables, `retire --lost` removed the port and then never ended. The groups stayed sealed.

**Cause.** A loss names each pair of a table and an owner that the port wrote, a change has up to three plans, and other sites refuse a message that would take 256 MiB to decode.

**Fix.** The weight was wrong, not the message: each entry of a map counted as 384 bytes and its items, since it might be a tree. A long map from tables and owners to sites or positions now counts as the 80 bytes an entry that it takes.
Nothing that is sent has changed, so this needs no format. It brings the limit to about 250,000 such pairs, by arithmetic. `retire --lost` weighs the gathering before the removal, and refuses with no effect beyond that.

**What failed.** Our first fix refused every file with over 100,000 pairs, which d35c3701 had run. It also weighed the gathering without the cuts that its lineage gains, which were the heavier part. We also drafted an encoding in runs. It would have let a short message take any memory, and needed a format.

**Siblings.** The check also covers several ports that are lost together.

**Cost.** None. A node of d35c3701 still refuses such a message.

**Test.** `tests/defects/limits/large_placement_cannot_retire_lost_port.py`, which no longer takes a refusal, and a unit test in `encoding.rs`.
