# A second retirement was refused for the only folder there was

**Found by** an independent test of the core.

**How it showed.** After a lost standby had been retired, `retire --lost` of a port that may forward writes said to use another folder.

**Cause.** The folder's settings had had the port taken out of `accepts_writes`. Those that they were compared with had had it taken only out of `admin_sites`.

**Fix.** Both go through the one function that retires a site from a cluster file.

**Siblings.** Any later setting that names sites is covered by that.

**Cost.** None.

**Test.** `tests/defects/recovery/second_lost_port_is_refused_for_own_folder.py`.
