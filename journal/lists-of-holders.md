# Finding the holders of a lock

**The problem.** A session's locks are in one row, under a random name. A try for a lock [scanned them all](bugs/dead_sessions_slow_every_advisory_lock.md), with the deletions between them.

| option | why not, or why |
| --- | --- |
| An index by lock and holder, which is scanned | A lock that is taken again and again leaves a deletion each time, and its next scan passes them all. |
| One row for each lock, with all its holders | A shared lock with 30,000 holders would rewrite 300 KB at each change. |
| A doubly linked list for each lock and mode | Chosen. Every step reads a few keys, and an exclusive lock is one row. |

Only the third was built.

**The upgrade.** A leader of format 12 keeps no lists, so none may be trusted while one could lead. And one transaction that listed every holder would be a long write, and conflict with every renewal.
So a row says up to which holder the lists are whole. A try uses the lists and scans the rest, and from format 13 on it lists the holders of about 1,024 more locks. Every change of a holder's row reads that row too.
So there is no moment at which a holder is in neither part, and a cluster in format 12 is only the case in which nothing is listed.

**What still grows.** A try that finds a lock taken stops at the first living holder. It goes through all that lock's holders if it has a request id, or if it waits while it holds another lock.
