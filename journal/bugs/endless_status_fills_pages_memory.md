# A node's endless answer filled the live page's memory

**How it showed.** A script with one node's key stood in for its admin port, and answered `/status` without end. One request to the live page took the page to 1.1 GiB.
`status`, `apply` and the other commands ask in the same way.

**Cause.** The admin client kept all that came within its 2 s.

**Fix.** It gives up after 64 MiB, and the node counts as not having answered.

**Test.** `tests/defects/security/endless_status_fills_pages_memory.py`.

**Cost.** None. A status has some kilobytes, and no node takes a plan of more than 2 MiB from `apply`.
