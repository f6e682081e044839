# Keeping what d723344f stored

**The problem.** Format 7 refused the folders of format 6, and no test opened a folder that another build had written. Tests pinned the
bytes of single values, which says nothing of a log that is replayed by newer code, or of a stream that is half delivered.

## How to hold the promise

| option | cost | why not |
| --- | --- | --- |
| Build d723344f in CI, and make data each time | A second build, and a minute to make the data | It needs the Git history and the old dependencies, and a kill would land elsewhere at each run. |
| Pin more bytes | Small | It misses recovery, and all that is derived from what is stored. |
| **Keep the folders, with the old program's answers** | 995 kB; five tests, 48 s on four threads of a busy machine | Chosen. It cannot test two releases side by side. |

The expected answers come from the old program, so no later change can adjust them by accident. [tests/stored](../tests/stored/README.md) lists the contents.

- **Size.** Four archives took 1.55 MB, of which the killed cluster was 1.01. The stopped one is mostly the same files a few seconds earlier.
  One archive, sorted so that a file is next to its earlier self, with the large update halved to 1,500 rows, took 0.995 MB. The two were not measured apart.
- **The date.** Request ids last a day, and feeds an hour, so a plain test would begin to fail that afternoon. A flag in the product for the sake of a test was
  rejected. A preloaded `clock_gettime` shifts only the wall clock, and one test sets it 20 years on.
- **A wrong guess.** The script killed B and then wrote at A, which is first in the order and so should need nobody. With two lanes, and B as a
  holder, the write got `55T01` for 20 s. A's last acknowledged writes now come before B's death, and its unanswered one has only C as a holder.

## What was deleted, and what only looks dead

Deleted: reading JSON that was stored as text, which cost a check for every column of every row read; `varchar` stored as text with a length; and
defaults for seven fields of the status that d723344f always sends. By reading, d723344f writes none of those forms.

| kept | since |
| --- | --- |
| `TimetableNews::leads`, always empty | d723344f cannot decode a ping without it. |
| Search paths of tables and views, a primary key with no entry of its name, `"char"` beyond ASCII, very wide rows | d723344f stores them when it restores a4fe59d's backup. |
| Log frames without `keeper`, segments without `unsealed` | Earlier builds wrote them, the frames in format 7, and d723344f opened them as they were. |
| The refusals of format 6 | They tell the operator what to do. |

a4fe59d's backups go through `backup/a4fe59d/`. It has a half of the same name in the `sql` crate, because the alternative was to make the parser's tree public.

## Naming the commit

A build script that watches `HEAD` would build its package again at each commit, with every test program and all crates above it. One that does not watch
would name a stale commit. The `git-version` macro makes only the file that calls it depend on Git, so it is called in the program, which passes the
name to the server. That costs about 5 s in the dev profile after Git's index or `HEAD` has changed. `git archive` writes the commit into the same file.
Any other source without `.git` says `unknown`, unless it is unpacked inside another repository, whose commit it then takes.
