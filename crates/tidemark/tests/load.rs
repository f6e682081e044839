//! A load that is cut short, in any way, ends with every row there once.

mod support;

use std::fs;

use support::{Cluster, NOTES, THREE_SITES, eventually};

const ROWS: usize = 90_000;

#[test]
fn a_load_resumes_after_a_bad_row_a_kill_and_lost_progress() {
    let cluster = Cluster::start(THREE_SITES, NOTES);
    let row = |id: usize| format!("{},{id},\"a,\n{id}\"\n", ["A", "B", "C"][id % 3]);
    let rows = format!("owner,id,body\n{}", (0..ROWS).map(row).collect::<String>());
    let (load, progress) = ("load notes rows.csv --header", cluster.path("rows.csv.progress"));
    // So that the load cannot finish before it is killed.
    cluster.write("rows.csv", &rows.replace("A,89997,", "A,wrong,"));
    let mut killed = cluster.command(load).spawn().unwrap();
    let noted = eventually(|| fs::read_to_string(&progress).unwrap_or_default(), |text| text.lines().count() > 3);
    killed.kill().and_then(|()| killed.wait()).unwrap();

    // Only their request ids now keep the finished batches from meeting their own keys.
    fs::write(&progress, noted.lines().next().unwrap()).unwrap();
    cluster.run("fault kill A-1");
    cluster.check_fails(load, "22P02");
    cluster.write("rows.csv", &rows);
    cluster.run(load);
    assert!(!progress.exists());
    for (site, copied) in [("A", "C"), ("B", "A"), ("C", "B")] {
        for owner in [site, copied] {
            cluster.await_rows(site, &format!("SELECT count(*) FROM notes WHERE owner = '{owner}'"), "30000");
        }
    }
    cluster.await_rows("B", "SELECT body FROM notes WHERE owner = 'B' AND id = 7", "a,\n7");

    cluster.check_fails(load, "23505");
    cluster.write("other.txt", "A\t-1\t\\N\nZ\t-2\t\\N\n");
    cluster.check_fails("load notes other.txt", "line 2: \"Z\" is not a site");
}
