# `retire --backup` never ended beside an idle site

**How it showed.** A port was lost while another was between its handover and its removal. `retire --backup` waited until its timeout, every time. Only leaving out the backup, and so its rows, got past that.

**Cause.** The folder lists both ports until the idle one is removed. The loader went by the folder, and sent the rows to the lost port.

**Fix.** It goes by the cluster as the retirement leaves it (`retire/mod.rs`).

**Test.** `tests/defects/placement/backup_not_loaded_beside_idle_site.py`.

**Cost.** None.
