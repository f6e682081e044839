# After a refused `retire --lost`, the heir and the old admin site disagreed

**Who found it.** An independent attempt to break the fixes for lost sites and old disks.

**How it showed.** The heir dropped a role. The port came back, never took that change, and DDL gave `57014` at both.

**Cause.** The appointment comes before the removal is decided, and the port never hears of it.

**Fix.** A site that is listed only by an appointment changes neither schema nor roles (`Context::may_change_catalog`). The removal's plan lists it.
Taking the appointment back was given up on paper: a command that is killed cannot do that.

**Cost.** The heir gives `42501` until the removal. The survivors still take its word after a refused retirement, so that the command can be run again.

**Test.** `tests/defects/takeover/refused_retire_leaves_heir_appointed.py`.
