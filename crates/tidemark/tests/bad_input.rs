//! Bad input gets a clear error, and changes nothing.

mod support;

use std::net::TcpListener;

use support::{Cluster, NOTES, THREE_SITES, up};

#[test]
fn a_wrong_cluster_file_is_quoted() {
    let cluster = Cluster::new(&THREE_SITES.replace(r#"B = ["C"]"#, r#"B = ["D"]"#), NOTES);
    for command in ["plan cluster.toml", &up()] {
        cluster.check_fails(command, "cluster.toml, line 13: `D` is not a site");
    }
    assert!(!cluster.path("data").exists());
    cluster.check_fails("plan missing.toml", "cannot read missing.toml");
    cluster.check_fails("status", "there is no cluster in data");
    cluster.check_fails("down", "there is no folder data");
}

#[test]
fn a_first_start_that_fails_on_its_schema_leaves_nothing_in_the_way() {
    let cluster = Cluster::new(THREE_SITES, &format!("{NOTES}CREATE TABEL more (owner text PRIMARY KEY);"));
    cluster.check_fails(&up(), "schema.sql");
    assert_eq!(cluster.processes(), [""; 0]);

    cluster.write("cluster.toml", "[sites]\nA = 1");
    cluster.write("schema.sql", NOTES);
    cluster.run(&up());
    cluster.save_note("A", 1);
}

#[test]
fn a_port_in_use_is_named() {
    let cluster = Cluster::start(THREE_SITES, NOTES);
    cluster.run("fault kill B");
    let address = format!("127.0.0.1:{}", cluster.node("B-1")["port"]);
    let _squatter = TcpListener::bind(&address).unwrap();
    cluster.check_fails("fault start B", &format!("B-1 needs {address}"));
    cluster.run("down");
    cluster.check_fails(&up(), &format!("B-1 needs {address}"));
    assert_eq!(cluster.processes(), [""; 0]);

    cluster.run(&format!("{} --new-ports", up()));
    cluster.save_note("B", 1);
}

#[test]
fn data_of_another_placement_or_node_is_refused() {
    let cluster = Cluster::start(THREE_SITES, NOTES);
    cluster.save_note("B", 1);
    cluster.run("down");

    cluster.write("cluster.toml", &THREE_SITES.replace(r#"A = ["B"]"#, r#"A = ["B", "C"]"#));
    cluster.check_fails(&up(), "different placement: cluster.toml changes the copies");
    cluster.write("cluster.toml", THREE_SITES);

    let swap = || {
        for (from, to) in [("B-1", "aside"), ("C-1", "B-1"), ("aside", "C-1")] {
            std::fs::rename(cluster.path("data/nodes").join(from), cluster.path("data/nodes").join(to)).unwrap();
        }
    };
    swap();
    cluster.check_fails(&up(), "belongs to");
    assert_eq!(cluster.processes(), [""; 0]);
    swap();
    cluster.run(&up());
    cluster.await_notes("B", "B", &[1]);
}

#[test]
fn a_wrong_fault_has_no_effect() {
    let cluster = Cluster::start(THREE_SITES, NOTES);
    let before = cluster.endpoints();
    cluster.check_fails("fault kill A-1,A-4", "no site or node `A-4`");
    cluster.check_fails("fault partition A", "2 values required");
    cluster.check_fails("fault partition A A-1", "A-1 is on two sides");
    cluster.check_fails("fault partition rest rest", "only one side");
    cluster.check_fails("fault partition A,B,C rest", "no node for `rest`");
    cluster.check_fails("fault slow A-1 10", "only a whole site");
    assert_eq!(cluster.endpoints(), before);
    assert_eq!(cluster.status()["faults"]["revision"], 0);
}

/// The file is as commit 6632af8 wrote it. That release must still be able to read it afterwards, to take a backup.
#[test]
fn a_folder_of_an_earlier_release_is_refused_before_anything_is_written() {
    let cluster = Cluster::new("[sites]\nA = ['127.0.0.1:5601']", "");
    let recorded = "[sites]\nA = [\n    { client = \"127.0.0.1:5601\", peer = \"127.0.0.1:5602\", admin = \"127.0.0.1:5603\" },\n]\n\n\
                    [load]\nA = 1\n\n[links]\n\n[groups]\n\n\
                    [settings]\nplan = \"short-waits\"\norder = [\"A\"]\nfences = \"adaptive\"\nleave_behind = true\n";
    let deploy = "deploy cluster.toml --out out";
    for (command, file) in [(&*up(), "data/resolved-cluster.toml"), (deploy, "out/authority/cluster.toml")] {
        std::fs::create_dir_all(cluster.path(file).parent().unwrap()).unwrap();
        cluster.write(file, recorded);
        cluster.check_fails(command, "was made by an earlier release");
        assert_eq!(std::fs::read_to_string(cluster.path(file)).unwrap(), recorded);
    }
}
