# A restore without a port forgot what that port had done meanwhile

**How it showed.** An independent attempt to get round [the fix before](restore_without_a_port_breaks_constraints.md), before any release had it. C ran on without saving.

| C | the restore | now |
| --- | --- | --- |
| wrote a group's rows, and left the group | left the group open, with half a transaction and a wrong index | Only the other sites' own rows stay open. |
| rewrote its home table | had the table empty, in silence | The table is named, with the way to its rows. |
| drew an id for a group's row | gave that id again | The site gets [new blocks](restore_without_site_repeats_sequence_value.md). |

**Test.** `tests/defects/backups/restore_without_a_port_that_ran_on.py`.
An independent test of backups found the first and the last too, as `restore_without_former_member_opens_torn_rows` and `restore_without_a_port_gives_ids_twice`.

**Cost.** Every group's rows wait for `--accept`, and the missing site gives up its blocks of ids.
