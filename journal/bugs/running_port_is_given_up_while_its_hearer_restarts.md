# `retire --lost` gave up a running port while a site that hears it restarted

**Found by** an independent test of retirements.

**How it showed.** The command warned that the port was running, and removed it with the rows that had no copy. [Four ways](running_port_is_given_up_while_others_restart.md) led there.

**Cause.** "No leader hears it" was taken for "it has stopped", whoever was listening. The port's own answer only gave a warning.

**Fix.** The removal takes [a proof](../proof-before-giving-up.md), made just before it (`retire/watch.rs`).

**Siblings.** A paused node, and a port that has no leader but a node that answers, are refused too. So is the appointment of an heir as the admin site, which comes before the removal. `--timeout` now bounds the wait for a listener.

**Cost.** A port that runs or is paused needs `--give-up-running`. A survivor that has just elected a leader delays the removal by up to 3 s.

**Test.** `tests/defects/recovery/running_port_is_given_up_while_its_hearer_restarts.py`, and `tests/defects/recovery/port_that_may_run_is_given_up_without_consent.py`.
