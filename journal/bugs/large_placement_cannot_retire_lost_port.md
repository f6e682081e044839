# A lost port of a very large placement could not be retired

**Found by** an independent test of the operator's tools at large sizes.

**How it showed.** With 150 groups and 1,000 listed tables, `retire --lost` removed the port and then never ended. The groups stayed sealed.

**Cause.** A loss names each pair of a table and an owner that the port wrote, a change has up to three plans, and other sites refuse a message that would take 256 MiB to decode.

**Fix.** `up`, `deploy` and `apply` refuse a file in which one site writes over 100,000 such pairs, unless the cluster has had as many already. `retire --lost` weighs the gathering before the removal, and refuses with no effect if it is too heavy.

**Siblings.** The second check also covers several ports that are lost together.

**Cost.** This is a refusal and a new limit. A cluster that is over it already must list fewer tables or groups while all its ports are there. Lifting it takes a loss that names tables and owners apart, which is a change of format.

**Test.** `tests/defects/limits/large_placement_cannot_retire_lost_port.py`.
