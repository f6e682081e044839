# A listener's query was read and never run

**Found by** an independent test of the fixes to listeners.

**How it showed.** With no fault, beside clients that queued for a row and notified, 8 of 8 listeners hung within seconds. The node called them idle, so no timeout ended it. A listener that was 20 MB behind hung likewise, also in `d35c3701`.

**Cause.** After passing notifications on, a session waited for more bytes without looking at those that it had. Two things can read a query meanwhile: a wait that gives way to a hot row's blocks and is then dropped for a notification, and the watch for a closed socket.

**Fix.** It goes back to the session's own loop after each round, and that looks at the buffer first.

**Siblings.** The session's other waits for its client already loop so.

**Cost.** None.

**Test.** `tests/defects/consumers/listener_beside_hot_row_is_never_answered.py` and `listener_with_backlog_is_never_answered.py`.
