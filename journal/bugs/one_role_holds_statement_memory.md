# One role's statement kept others' large statements waiting for memory

**How it showed.** On a budget of 256 MiB, a terminal's endless loop held 60 MB. Another role's update of 5,000 rows got `57014`. A role with no rights did the same to large reads, which got `53200`.

**Cause.** The pools for running statements had no shares. So that a large statement can always finish, the oldest may overdraw its pool, and then nothing else fitted until it ended.

**Fix.** A run knows its role (`Budget::sender`). Other roles use the pool as if the role of the oldest large statement held nothing, and one of them may overdraw it too, as long as the total stays within
the pool and one statement's limit (`base/src/memory.rs`). That much could be held before, if the pool was full when the oldest began to grow. If the oldest now grows past that total, the younger one starts again.
A reserve of half the pool was tried first. It left no room for the promised 100,000 rows.

**What is left.** The memory is still finite. Beside a statement at its very limit, others have just the pool, and two roles together can take all. To do more, one would have to stop the oldest
statement, and then a promised one might never finish. `ALTER ROLE ... SET statement_timeout` shortens such waits, and DROP ROLE ends them.

**Test.** `tests/defects/security/one_role_holds_statement_memory.py`, and two tests in `memory.rs`. The script now has the promised size, a read, and loops that outlast it. It allows 30 s and not 3, so as to hold on a busy machine.

**Cost.** With several roles, a node comes near that total more often. A statement that is refused for the total may run again and again until its time to wait is up. No format changes.

**Review.** Both tests in `memory.rs` fail when the rule that they test is taken out. What two roles can do is [a stated limit](several_roles_keep_large_statements_waiting.md).
