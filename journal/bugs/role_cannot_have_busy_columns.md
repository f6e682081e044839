# A role could not have busy columns

**Found by** a review of the design.

**How it showed.** `ALTER ROLE ... SET tidemark.busy_columns` got `0A000`, although the manual offers it.

**Cause.** It was not among the settings that a session inherits.

**Fix.** It is, from format 13 on. An earlier release would ignore it at login, and refuse it in a dump.

**Siblings.** Counters are refused for a role on purpose, since they change what a read promises.

**Cost.** None.

**Test.** The script of this name.
