"""`retire --backup URL` loads what a preview had extracted during an earlier outage, and not what is at the URL, so all that was saved since is lost.

Class: loss
Promise: P122 "`retire` without `--yes` changes nothing", and docs/continuous-backups.md: rows with no copy "come from the port's last saved second".
Cause: crates/tidemark/src/commands/backup/continuous/lost_port.rs `extract_sites` writes DIR/retire-SITE.backup for a preview too, and takes any such
  folder for this retirement's own once the site has been removed. So it happens if the run that removed the site had no --backup, which by the
  command's own warning costs only the request ids, and whose output says "ALL are lost but for a --backup".
Right outcome: the heir gets the same rows as without the preview, or the command refuses.
"""

from _continuous import is_saved, position, said, store
from defaults import cluster, connect, failed, not_staged, seconds_until_write, sql, tidemark, verdict

CLUSTER = '[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 10, C = 10 }\nB = { C = 10 }\n[backup]\nto = "%s"\n'
RETIRE = ["retire", "C", "--heir", "A"]


def missing(previews):
    with store() as (_, url), cluster(CLUSTER % url) as (folder, sites):
        c = connect(sites["C"])
        sql(c, "CREATE TABLE bookings (port text, n integer, PRIMARY KEY (port, n)); INSERT INTO bookings VALUES ('C', 0)")
        if not is_saved(url, position(c)):
            not_staged("nothing was saved")
        tidemark(folder, "fault", "kill", "C-1").check_returncode()
        if previews:
            tidemark(folder, *RETIRE, "--backup", url).check_returncode()
        tidemark(folder, "fault", "start", "C-1").check_returncode()
        if (
            seconds_until_write(
                sites["C"], "INSERT INTO bookings SELECT 'C', n FROM generate_series(1, 100) n ON CONFLICT DO NOTHING", 30
            )
            is None
        ):
            not_staged("C has not come back")
        c = connect(sites["C"])
        if sql(c, "SELECT count(*) FROM bookings WHERE port = 'C'") != [(101,)] or not is_saved(url, position(c)):
            not_staged("the later bookings were not saved")
        tidemark(folder, "fault", "kill", "C-1").check_returncode()
        tidemark(folder, *RETIRE, "--yes", "--lost", "--give-up-saved-writes")
        done = tidemark(folder, *RETIRE, "--backup", url, "--yes", "--accept")
        if done.returncode:
            return 0 if previews else failed(said(done))
        return 101 - sql(connect(sites["A"]), "SELECT count(*) FROM bookings WHERE port = 'C'")[0][0]


if control := missing(False):
    not_staged(f"{control} rows are missing with no preview")
count = missing(True)
verdict(count > 0, f"{count} of 101 saved bookings are missing at the heir")
