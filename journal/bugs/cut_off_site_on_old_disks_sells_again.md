# A site on old disks sold a slot again while its holder was away

**How it showed.** A and its standby B are stopped, and A starts on disks from before a sale. It sold the slot again after a second. The manual stated this as a limit.

**Cause.** A restarted site gave up on a silent holder.

**Fix.** It [takes no writes until it has heard](../whole-restarts.md). The same ends `retired_port_sells_after_rotation`, in which no survivor could show a retired port its removal.

**Test.** `tests/defects/disks/cut_off_site_on_old_disks_sells_again.py`.
