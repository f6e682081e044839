# `backup --without` had a port's write to a group, but not its id

**Who found it.** An independent test of the operator's tools.

**How it showed.** After the restore, the repeat took effect twice.

**Cause.** The other member knew the request only by its receipt.

**Fix and cost.** Those of [backup_forgets_requests_known_by_receipt](backup_forgets_requests_known_by_receipt.md). The repeat gets `55T07`.

**Test.** `tests/defects/backups/backup_without_port_forgets_its_group_requests.py`.
