# A second heir of the only admin site left no way to retire it

**Who found it.** An independent attempt to break the fixes for lost sites and old disks.

**How it showed.** `retire --lost` was cut short when only B knew of its appointment, and was run again with the heir C. Then the sites agreed on neither.

**Cause.** Each site keeps its first appointment, and the command took any for its own.

**Fix.** The command refuses, and names the first heir. Every run tells the sites in the same order, so it has told none by then.

**Cost.** The heir cannot be changed once a site has been told.

**Test.** `tests/defects/takeover/second_heir_splits_admin_sites.py`.
