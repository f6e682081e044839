# `load` sent children before their parents

**Found by** an independent test of the clients.

**How it showed.** A file in which each parent stands above its children got `23503`.

**Cause.** A site's batches go on several connections, so a later one can commit first.

**Fix.** For a table that refers to itself, each site takes one batch at a time.

**Cost.** Such a table loads on one connection. A parent that another site owns may still come later.

**Test.** `tests/defects/tools/load_sends_children_before_parents.py`.
