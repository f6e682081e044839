# A replaced machine that had only hung did not end

**Who found it.** An independent attempt to break the fixes for lost sites and old disks.

**How it showed.** It woke up and stayed. When the other members restarted on the old file, the new machine sometimes ended instead.

**Cause.** A rival is refused only in a handshake, and the hung one still had its connections.

**Fix.** Within 2 s of hearing a member's new process, a node closes its connection to the earlier one. That must then call, and is refused.

**Cost.** None. An old machine still gets in while the new one is down or paused.

**Test.** `tests/defects/disks/resumed_machine_ends_its_replacement.py`.
