# Two jobs that operators still cannot do

**Neither is built, and neither was tried.** No model, seed or figure stands behind what follows.

| the job | today | what a user does instead |
| --- | --- | --- |
| Add a table or a function while a port is away | It gets `55T01`. Among 100 ports one is always away. | Wait for the port, or retire it. |
| Take a site from one node to three or five, and back | `apply` refuses. | Add a site and hand the rows over, which renames the port. |

## Why they were left

Bookings from an ORM, bad lines and a hundred ports came first, and all three still miss targets. Of the four jobs that operators lacked, we built the two that leave the protocol alone:
[logical replication](logical-replication.md) and [listening behind NAT](../docs/containers.md).

These two change what keeps acknowledged rows safe, and each needs a proof before any code. A half-checked form would be worse than today's refusal.

- **A majority once decided the schema, and [lost acknowledged inserts](fencing-the-schema.md).** Changes that only add look safe, but a site that may lack one must never say that the name does not exist.
  So every failed look-up, and every read of the catalogs, needs proof that the site has missed no change. `crates/model/src/fences.rs` covers only changes that every site has fenced, so extend that first.
- **The [restart rule](restart-rule.md), the census and the seats all count on fixed voters.** A node on an old disk would also have an old idea of who the members are, and so of whom it must hear from.
  Raft's change of one member at a time does not cover that. Begin in the simulator, with an old disk at every step.
