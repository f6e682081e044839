# A request took effect twice after a handover, and a restore lost `_version`

**How it showed.** A repeat under a used request id booked again at the retired port's heir. After a restore, a compare-and-set on a stale `_version` won.

**Cause.** Request ids were held by their own site alone. A backup does not keep `_version`.

**Fix.** An heir holds the request ids of the sites whose rows it writes, so the handover fills them like any other copy. It looks a request up among its own ids, and then among those. If the port is lost midway, the heir keeps the ids only if it has all the rows too.

A restore raises each table's `version_base` by 2^40, so every restored row is above every version of the old cluster.

**Test.** `request_ids_pass_from_heir_to_heir` in `crates/tidemark/tests/sessions/placed_tables.rs`; `no_version_goes_back_in_a_restore` in `crates/tidemark/tests/backup/exactness.rs`. The simulator's check of set-aside stores now looks only for a site's own receipts, which are all that a store had before.

**Cost.** One more read at an heir for each request id and each site that it has inherited. The clients of the two sites share one space of ids. The ids of a port that is lost outright are lost.
