# A login for writing landed on a node that was cut off

**How it showed.** libpq never went on to the next host, even with `target_session_attrs=read-write`.

**Cause.** `in_hot_standby` was always off.

**Fix.** If a node's view is a second old, a login submits an empty request. If that is refused for want of a majority, the
connection has `in_hot_standby = on`.

**Test.** `a_node_that_is_cut_off_tells_a_login_that_it_cannot_write` in `crates/tidemark/tests/sessions/trailing.rs`.

**Cost.** Such a login can take 250 ms longer. The setting stays on for that connection, although it can write after the heal.
