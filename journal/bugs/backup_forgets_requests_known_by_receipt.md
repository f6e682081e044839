# Backups forgot the requests that were known only by their receipts

**Who found it.** An independent test of the operator's tools.

**How it showed.** An heir that was no standby gave a lost port's request `55T05`. After `restore`, of either kind, or `retire --backup`, the repeat sold again.

**Cause.** Backups left receipts out, since their parts speak of one cluster's copies. But a receipt may be the only sign of its id.

**Fix.** A backup keeps such an id with an empty record. That gives way to the id's own row, in whichever order they come, and otherwise gets `55T07`.

- `tidemark backup` asks for `tidemark.traced_request_ids` of each site that is retired or away. A node says in `tidemark.schema_state` whether it has any, so an older node is never asked.
- A base has the keys of other sites' receipts in the rows that it saves. A restore turns them into ids (`backup/continuous/receipts.rs`).

Carrying the verdict too was given up: it depends on receipts at several sites, and a base is one site's scan in key order.

**Cost.** `55T05` at the heir becomes `55T07` after a restore. So does a request of which only the receipt that every site holds was kept. A base grows by a key for each request of the last day that another member made in a group.

**What it did not cover.** [A request that no base has](request_repeats_after_restore_without_its_port.md).

**Test.** `tests/defects/backups/backup_forgets_requests_known_by_receipt.py`, with more than a page of ids.
