# A site on disks from before a running `apply` waited for sites that were up

**Found by** an independent test of the core.

**How it showed.** It took no writes, the change never ended, and `status` said to start the other sites or mend the links.

**Cause.** A site takes only a change's first step, or a step of the change that it is in. This one had heard from everybody, and lacked only the change. The advice was written for a site that has not heard.

**Fix.** It says that it has yet to catch up, and what to do: `apply --undo`, after which it heals and the change can be applied again. It cannot simply take the step, since it may have lost a fill that it had confirmed.

**Siblings.** From `switch` on there is no undo, so the site must be retired as lost. That was not run.

**Cost.** The operator must act. A change could instead go back to its first step by itself; we did not add that path.

**Test.** `tests/defects/recovery/idle_site_on_old_disk_hangs_during_apply.py`.
