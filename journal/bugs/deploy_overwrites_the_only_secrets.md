# `deploy` replaced the only copy of a cluster's secrets

**How it showed.** With a file of `authority` missing, `deploy` made a new one, exited 0, and overwrote the running cluster's
password, tokens or signing key.

**Cause.** It checked only that the folder existed, and generated whatever was not in it. So did `apply`.

**Fix.** It generates only into an empty folder. Otherwise all five files must be there, or it names the missing one and changes
nothing. `apply` leaves such a folder alone, and says to run `deploy`.

**Test.** `tests/defects/security/deploy_overwrites_the_only_secrets.py`.

**Cost.** A first `deploy` that was cut short must have its folder removed before it is run again.
