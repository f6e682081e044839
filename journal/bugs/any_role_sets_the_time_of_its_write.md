# Any role could set the time of its write

**Found by** reading [the design of `each`'s one time](../one-time-for-each.md), which had turned down another option for just this reason. No release had it.

**How it showed.** A role that could only call `bid()` and write its own notes set `tidemark.write_owners` and `tidemark.write_time`. Its INSERT then called the function, which took a bid years after the deadline, and dated it so.

**Cause.** The setting was thought to reach only the statement's own clock functions. But those include its defaults, its checks and all that it calls with a definer's rights.

**Fix.** Only an administrator may use it. `each` needed one already.

**Test.** `tests/defects/security/any_role_sets_the_time_of_its_write.py`.
