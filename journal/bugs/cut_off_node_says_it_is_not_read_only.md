# A cut-off node says that it is not read-only

Class: outage

**Found by:** an independent trial of real TCP over shaped lines, and of stock drivers.

**How it showed:** tokio-postgres with `target_session_attrs=read-write` stayed at a node that refused every write.

**Cause:** that driver asks `SHOW transaction_read_only`, and only `in_hot_standby` was changed.

**Fix:** the two agree, as in PostgreSQL. Such a session may still write once its node is back.

**Test:** `tests/defects/lines/cut_off_node_says_it_is_not_read_only.py`.
