# Three roles together kept others' long writes waiting

**How it showed.** Three terminals each ran an endless loop that names a function which writes. A fourth terminal's update of 5,000 rows got `57014`. In open blocks, which run on the
node's own background threads, it was the same.

**Cause.** [Places are shared among roles](till_stops_long_writes.md), but any fixed share yields to enough roles, and a run keeps its place for 30 s or its own `statement_timeout`.

**Fix.** Each role has one spare place. At the leader it gets that if it has no run, and the runs on the usual places have lasted 250 ms (`core/src/leader/commit/long.rs`). In a session it gets it after waiting that long
(`front/src/connection.rs`). Such a run has a thread of its own, and all of them together slow themselves down to about one core (`front/src/spare_core.rs`). Cancelling the oldest run was not chosen:
honest long writes would lose their work to each other.

**Test.** `tests/defects/security/three_roles_keep_long_writes_waiting.py`. It now has five hostile roles, open blocks too, and loops that outlast it. It allows 30 s and not 3, so as to hold on a busy machine.

**Cost.** Up to two more cores, one for the leader's spare runs and one for the sessions', and two threads for each role that has one. Beside N roles on spare places, a spare run takes N + 1 times as long. No format changes.

**Review.** A spare place for every role [had no bound](many_roles_take_a_thread_each.md). There are now four, so [seven roles can take them all](several_roles_keep_large_statements_waiting.md).
The script's 30 s are as strict as its 3 s were: the loops now outlast them, so only a place of its own lets the update through.
