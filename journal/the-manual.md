# A manual with one topic a page

**The problem.** At `d723344f`, `operating.md` had 9,477 words and `sql.md` 8,511. Each fix had added its sentence wherever it
fitted. The runbook began at line 386, and its steps were mixed with the results of rehearsals. `performance.md` was a diary, in
which only a commit hash told a current figure from an old one.

Length had hidden mistakes. For a port whose disks were gone, two pages advised a restore, which throws away every healthy port's
writes. One said that adding a port takes a restore, just above the section that does it online. Another gave terminals the first
administrator's password.

| option | verdict |
| --- | --- |
| Cut the rare cases | It gives the shortest manual, but a user who meets one of those refusals has nowhere to look. |
| Split the pages at their headings | It loses nothing, but what a migration needs would still be in three places. |
| Regroup by the reader's task, with the usual case first and the rare ones last | Chosen. |

The runbook did not fit one page, so its first page has the table of symptoms and the failures that stop a port. Disks, slowness,
wrong rows and rehearsals have a page each. [Past runs](past-runs.md) moved here whole.

**What failed.** Reading the new pages did not show what was missing from them. So we listed each old sentence of which under 40%
of the three-word runs were still in the manual, and read that list. Most had been reworded, but several facts had been dropped,
among them three sentences on advisory locks. They were put back.

**What keeps it so.** `crates/tidemark/tests/tidy/documents.rs` fails on a broken link or anchor, on a page that code names and
that is not there, on a page of over 2,000 words or outside the index, and on a link from the manual to a bug. Alerts name their
sections by address, so the same test covers them.
