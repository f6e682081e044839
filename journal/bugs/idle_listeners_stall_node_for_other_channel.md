# Idle listeners stalled their node for another channel's notifications

**Found by** an independent test of clients.

**How it showed.** Beside 3,000 idle listeners, 50 notifications a second that nobody wanted made reads take most of a second. They now take 0.7 ms, and 0.5 with no listener.

**Cause** and **Fix.** See the siblings of [the slow listeners](slow_listeners_pass_memory_budget.md).

**Test.** The script of this name.
