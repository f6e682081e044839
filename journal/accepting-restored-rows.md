# Restored rows that must be accepted

**The problem.** A backup without two members of a group [can have part of a transaction](bugs/backup_has_part_of_lost_members_transaction.md), and no choice of rows avoids that without dropping an
acknowledged write. Its restore exited 0, and writers sold from rows of 90 and 100 that should add up to 200. A backup and a restore also opened a lost port's unaccepted rows, unseen.

**Where to keep writers out.** Only the last was built, so there are no timings to compare.

| option | judgement |
| --- | --- |
| Restore nothing without a flag | The operator cannot look or mend before writers get in. |
| Load those rows only once they are accepted | An empty group is a wrong answer too: "no closure", or a key that looks free. |
| Hold back the roles' logins | It stops healthy ports, and does not stop an application that uses the administrator's string. |
| A mark in the catalog | Each of the SQL layer's paths to a row would need the check, and each new table the mark. |
| The placement's `Loss`, with no site | No new field, but a loss names a site, and its ends drive fills and version floors. |
| **A set of owners in the placement** | `Placement::withheld` already guards every read and write, and lets administrators mend. A booking pays for one test of an `Option`. |

`restore` makes that change before it loads a row, and `restore --accept` makes another. A retirement carries the set along. A file cannot name it, so `apply` is refused meanwhile, as during a loss.
A backup of such a cluster passes the doubt on.

**Which owners.** Closing every incomplete owner is the simplest rule. But a group that lacks only the end of one member's stream has whole transactions, and its restore has always succeeded.
So the manifest lists those as `untorn`, and all other incomplete owners are closed. Listing the safe ones puts earlier backups, which have no such list, on the closed side.
Two groups that share the absent member and are read at different sites may have different ends of its stream, so they are closed too.

**What failed.** Torn rows can break a unique index. The restore dropped it, loaded them, and then waited a minute for a proof that closed rows cannot give, so it could never end. It now lists that index with its statement.
An acceptance that waits for a lost site cannot be undone by any file, so that site's removal replaces it.

**Limits.** It closes an owner, not a table. If the owner is a site of the new cluster, that site's sequences and advisory locks are closed with its rows.
