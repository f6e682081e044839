# A survivor that had stopped saving kept a lost port's backup out

**Who found it.** An independent test of the operator's tools.

**How it showed.** A came back on an older copy of its folder, and [saved no more](rolled_back_site_saves_no_more.md). B was then lost, and `retire B --backup URL` was refused for good.

**Cause.** The extraction waited for every survivor to have saved as far as the lost port, since a survivor may have written those rows before.

**Fix.** It waits only for the sites that may ever have written them (`fellow_authors`). Any other is read as far as it goes.

**Cost.** None. A fellow member of a group, or a former writer, must still catch up. So must the heir, if the port was removed by a run without `--backup`.

**Test.** `tests/defects/disks/rolled_back_survivor_blocks_lost_ports_backup.py`.
