# A new cluster refused a retirement for ids from a format that it never had

**Found by** an independent test of the core. It was never released.

**How it showed.** After a port had been added and a column dropped, `retire --lost` asked for `--give-up-request-ids`, and would have done so for good.

**Cause.** A joining site starts in no format, and went up to the oldest one step by step. That is how a migration is told from a founding, so it believed that it had been upgraded.

**Fix.** A blank site goes there in one step.

**Siblings.** The command believed the first survivor that answered, and a site that joined later knows nothing of a real upgrade. It now asks them all.

**Cost.** None.

**Test.** `tests/defects/recovery/added_port_refuses_retirement_for_format_10.py`.
