# When most of a site's disks are bad

**The problem.** A restarted node is admitted by a majority without it. If there is none, it hears from every member, and
the most advanced log leads. That is sound while only a minority of disks is bad. Four scripts showed what happened beyond:

| fault | at 6632af8 |
| --- | --- |
| One disk is replaced and half filled, the leader's is damaged, and the third was away | The site served 78 of 500 rows, and deleted the last copy of the rest. |
| One node starts on a folder from an earlier cluster | It voted, and served that cluster's rows. |
| A site loses every disk, and the whole cluster starts together | It started afresh and said that it served. |
| A node is restarted gracefully beside a dead one | No write until the dead one was back. |

## What a disk must remember

The old guard counted the nodes that had set data aside or whose log was empty, and waited if they made a majority.

| option | why not, or why |
| --- | --- |
| Add a durable flag, "has not voted since it was emptied", and count those | Mends the script. But it waits even when a leader that stayed up has everything, and it goes on when one disk is damaged and another rolled back, although the damaged one shows the loss. |
| Wait whenever a set-aside log is longer than the best sound one | A damaged leader nearly always has a few entries that were never committed, so one bad disk would need an operator. |
| Record the latest entry known to be **committed**, as well as that flag | Chosen. One comparison, "does the best log reach it?", covers damaged, half-filled and lagging disks. The flag is needed only for a damaged log's last entries, which may be committed without its knowledge. |

The record rides on writes that are made anyway, so it costs no sync. Members also take it from each other's hellos: a node
that lags is then a witness to what it lacks. A member that is declared lost counts as an empty one, which it did not before.
Every frame of the log repeats the record, so the last frame that can be read gives it, and no second file is needed.

If the log cannot be read at all, the store beside it still shows an entry that was committed. And once a site has gone on
although a set-aside log may hold more, it records that, and no such log is ever deleted.

Waiting needs a way out that cannot be left on by mistake. `--accept-loss` takes the term that the node prints, and is void after the
next election. We first meant it to take a log index, but a site that has gone back reaches the same index again.

## Foreign disks

Raft takes equal terms and indexes for equal entries, so each log now carries its group's id.

- **Who draws it?** Not the first leader on its own: it can save an id and crash, and its successor draws another. The id is the
  site's lineage, which is in a committed entry already.
- **Who is foreign?** Voters are believed. With none, a majority is not enough: two earlier folders and one current one look just
  like one earlier and two current ones. So the id begins with the time of founding, and an earlier majority waits for an operator.
- **One report is not enough.** The fuzzer changed one number in one hello, and a sound node set all its data aside. Now the
  members within reach must go on saying so for 450 ms.

## An emptied site

The check was in the reply to a ping, and a site does not reply to a lineage that it does not know. Moving it into the ping
would have left a window, and no protection during a cut. Instead a site with no data asks first, and asks every site: one with no
copies has no neighbours, but the site that ran its DDL remembers it. A new cluster therefore serves only once all its sites are up.
It could not have run its first CREATE TABLE before that.

## A graceful stop

The node leaves Raft, and gives its term, vote and last entry to one other member. Its next incarnation votes at once if
its disk matches. The danger is an incarnation in between that the keeper never hears of, followed by a rollback to the stop.

| option | what came of it |
| --- | --- |
| Leave it with both others | Unsafe. One copy is used while the other keeper is cut off, and that keeper later vouches for the same disk. |
| Void it when the keeper next exchanges entries with the third member | Safe and simple, but useless if the third dies after the stop, which is the usual accident in a rolling restart. |
| A node votes only after it has heard from both others | Safe, but one broken link would keep a node out for good. |
| Hellos name the incarnations that their sender knows, and a leader admits one only once the third member has had such a hello | Chosen. It adds up to two heartbeats to a restart. |

Random seeds stop nodes gracefully, but the first 300 catch neither a node that trusts any disk after a stop nor a keeper that vouches
twice. Scripts catch both (`tests/promises/restart_rule.rs`).

If the keeper is the one that dies, the site waits as before. In the script, writes were back 0.3 s after the start (one run, on a busy machine).

## What is still not caught

- Most disks emptied or rolled back, with no trace on any. The site goes on from the best log, and warns if it knows of the empty ones.
- A damaged log's last entries, which it did not know to be committed, beside a disk that was rolled back.
- A machine with an earlier cluster's folder, when the rest of its site is empty. That looks like two replaced disks.
