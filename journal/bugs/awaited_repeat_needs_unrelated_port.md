# No awaited repeat was answered while a group's other member was down

**Who found it.** An independent test of the core.

**How it showed.** New sales under `await_standby` were answered, but their repeats got `40003`, although they wrote none of the group's rows.

**Cause.** A repeat counted as a write to all that its site can write, and so waited for each group's nearest member.

**Fix.** It counts as a write to the parts that its id's record names, and to the ids. A record from before format 11 names none, and counts as before.

**Test.** `tests/defects/takeover/awaited_repeat_needs_unrelated_port.py`.
