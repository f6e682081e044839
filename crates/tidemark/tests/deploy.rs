//! TLS from end to end: a cluster from `deploy`, started as an operator would, and one from `up --tls`.

#[path = "deploy/secrets.rs"]
mod secrets;
mod support;

use std::io::{Read, Write};
use std::net::Ipv4Addr;
use std::process::{Child, Command};
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use support::{Cluster, NOTES, THREE_SITES, eventually, up};
use tidemark_harness::{Address, Endpoints, Failure, Target, Writer};
use tidemark_server::{AdminClient, Authority, Secrets};

const ADMIN_SITES: &str = "[settings]\nadmin_sites = ['A', 'B']\n";

struct Node(Child);

impl Node {
    /// Runs the script that `deploy` wrote.
    fn start(cluster: &Cluster, name: &str, flags: &[&str]) -> Self {
        let mut command = Command::new(cluster.path(&format!("out/nodes/{name}/start")));
        command.env("TIDEMARK", env!("CARGO_BIN_EXE_tidemark")).current_dir(cluster.path(""));
        Self(command.args(flags).env("RUST_LOG", "error").spawn().unwrap())
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

#[test]
fn deployed_nodes_serve_only_over_tls_and_obey_the_operator() {
    // A loopback address of this process's own.
    let host = Ipv4Addr::from(0x7f40_0000 | std::process::id());
    let sites = format!("A = ['{host}:21001', '{host}:21002', '{host}:21003']\nB = ['{host}:21004']");
    let file = format!("[sites]\n{sites}\n[links]\nA = {{ B = 40 }}\n[copies.notes]\nA = ['B']\n{ADMIN_SITES}");
    let cluster = Cluster::new(&file, "");
    let deploy = "deploy cluster.toml --out out --data-dir disk --memory 64 --inject-faults";
    cluster.run(deploy);
    let start = |name| Node::start(&cluster, name, &["--log-kept-mib", "1"]);
    let mut nodes = Vec::from(["B-1", "A-1", "A-2", "A-3"].map(start));
    std::fs::rename(cluster.path("out/operator"), cluster.path("data")).unwrap();
    let endpoints = Endpoints::read(&cluster.path("data/endpoints.json")).unwrap();
    let [a, b] = ["A", "B"].map(|site| endpoints.direct(site).unwrap());
    await_value(&a, &format!("SET tidemark.request_id = 'schema'; {NOTES} SELECT 1"), "1");
    for id in 0..30 {
        let insert = format!("INSERT INTO notes VALUES ('A', {id}, '{}') ON CONFLICT DO NOTHING", "x".repeat(100_000));
        await_value(&a, &format!("{insert}; SELECT 1"), "1");
    }
    await_value(&b, "SELECT count(*) FROM notes", "30");

    let mut plain = a.clone();
    plain.login.authority = None;
    assert!(value(&plain, "SELECT 1").unwrap_err().to_string().contains("requires TLS"));
    let secrets = Secrets::load(&cluster.path("data/secrets.toml")).unwrap();
    assert!(secrets.node_secret.is_empty());
    assert!(block_on(AdminClient::new(format!("{host}:23001"), &secrets.admin_token).status()).is_err());

    let stream = |status: &Value| {
        let nodes = status["sites"]["A"]["nodes"].as_array().unwrap();
        nodes.iter().map(|node| node["streams"][0].clone()).find(Value::is_object).unwrap_or_default()
    };
    eventually(|| stream(&cluster.status()), |stream| stream["round_trip_ms"].as_f64().is_some_and(|ms| ms >= 40.0));
    cluster.run("fault partition A B");
    eventually(|| stream(&cluster.status()), |stream| stream["reachable"] == false);
    cluster.run("fault heal");
    eventually(|| stream(&cluster.status()), |stream| stream["reachable"] == true);
    cluster.check_fails("fault kill A-1", "machines of their own");

    // With an empty disk and a renewed certificate, it must copy a snapshot from nodes that have the old ones.
    for name in ["A-1", "A-2"] {
        eventually(|| cluster.node_status(name), |status| status["log_first"].as_u64() > Some(2));
    }
    drop(nodes.pop());
    std::fs::remove_dir_all(cluster.path("disk/A-3")).unwrap();
    let script = || std::fs::read_to_string(cluster.path("out/nodes/A-3/start")).unwrap();
    let with_flags = script();
    cluster.run("deploy cluster.toml --out out");
    assert_eq!(script(), with_flags, "the flags are remembered");
    let expiry = cluster.node_status("A-1")["certificates"]["node"].as_u64().unwrap();
    let days_left = (expiry - std::time::UNIX_EPOCH.elapsed().unwrap().as_secs()) / (24 * 3600);
    assert!((1090..=1095).contains(&days_left), "{days_left}");
    nodes.push(start("A-3"));
    await_value(&Target { addresses: a.addresses[2..].to_vec(), ..a }, "SELECT count(*) FROM notes", "30");

    cluster.write("cluster.toml", &file.replace("notes", "others"));
    cluster.check_fails(deploy, "would refuse their data");
}

#[test]
fn a_hangup_renews_the_certificates_of_all_three_ports_unless_a_file_is_bad() {
    let cluster = Cluster::new("[sites]\nA = 3\n", NOTES);
    cluster.run(&format!("{} --tls", up()));
    let target = || Endpoints::read(&cluster.path("data/endpoints.json")).unwrap().direct("A").unwrap();
    let first_node = |all: Target| Target { addresses: all.addresses[..1].to_vec(), ..all };
    // Each listing makes new calls to the other nodes.
    let unreachable = "SELECT count(*) FROM pg_stat_activity WHERE pid IS NULL";
    let old = first_node(target());
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let mut open = runtime.block_on(old.connect(0)).unwrap();

    let read = |file: &str| std::fs::read_to_string(cluster.path(&format!("data/tls/{file}"))).unwrap();
    for (file, text, reason) in [
        ("node.pem", "half a certificate".into(), "node.pem"),
        ("node.pem", read("A-2/node.pem"), "not that of A-1"),
        ("node.key", String::new(), "node.key"),
        ("node.key", read("A-2/node.key"), "node.key does not go with node.pem"),
        ("authority.pem", String::new(), "authority.pem: it holds no certificate"),
    ] {
        let (good, path) = (read(&format!("A-1/{file}")), format!("data/tls/A-1/{file}"));
        cluster.write(&path, &text);
        let said = hang_up(&cluster, "A-1");
        assert!(said.contains("stay in force") && said.contains(reason), "{said}");
        await_value(&old, unreachable, "0");
        cluster.write(&path, &good);
    }

    // Under another authority, only the new certificates can pass.
    let authority = Authority::load_or_generate(&cluster.path("other")).unwrap();
    authority.publish(&cluster.path("data/tls")).unwrap();
    for (node, still_old) in [("A-1", "2"), ("A-2", "1"), ("A-3", "0")] {
        authority.issue(&cluster.path("data/tls").join(node), node, &["127.0.0.1"]).unwrap();
        assert!(hang_up(&cluster, node).contains("reloaded"));
        await_value(&first_node(target()), unreachable, still_old);
    }
    assert!(value(&old, "SELECT 1").is_err());
    eventually(|| cluster.node_status("A-1"), |status| status["certificates"].is_object());
    runtime.block_on(open.query("SELECT 1")).unwrap();
}

/// Returns the line that the node logs.
fn hang_up(cluster: &Cluster, node: &str) -> String {
    let log = || std::fs::read_to_string(cluster.path(&format!("data/logs/{node}.log"))).unwrap();
    let (before, pid) = (log().len(), cluster.node(node)["pid"].as_i64().unwrap());
    kill_process(Pid::from_raw(pid as i32).unwrap(), Signal::HUP).unwrap();
    let said = || log()[before..].lines().find(|line| line.contains(" certificates")).map(str::to_owned);
    eventually(said, Option::is_some).unwrap()
}

#[test]
fn a_machine_is_replaced_at_a_new_address_under_load_with_no_restart_of_the_others() {
    let host = Ipv4Addr::from(0x7f40_0000 | std::process::id());
    let new_host = Ipv4Addr::from(0x7f80_0000 | std::process::id());
    let sites = format!("A = ['{host}:21011', '{host}:21012', '{host}:21013']\n");
    let sites = format!("{sites}B = ['{host}:21014', '{host}:21015', '{host}:21016']");
    let mut file = format!("[sites]\n{sites}\n[links]\nA = {{ B = 10 }}\n[copies.totals]\nA = ['B']\n{ADMIN_SITES}");
    let cluster = Cluster::new(&file, "");
    let deploy = "deploy cluster.toml --out out --data-dir disk --memory 64";
    cluster.run(deploy);
    std::os::unix::fs::symlink("out/operator", cluster.path("data")).unwrap();
    let start = |name| Some(Node::start(&cluster, name, &[]));
    let names = ["A-1", "A-2", "A-3", "B-1", "B-2", "B-3"];
    let mut nodes = names.map(start);
    let target = |site| Endpoints::read(&cluster.path("data/endpoints.json")).unwrap().direct(site).unwrap();
    let schema = "CREATE TABLE totals (owner text PRIMARY KEY, total bigint) WITH (tidemark.owner_column = owner); INSERT INTO totals VALUES ('A', 0)";
    await_value(&target("A"), &format!("SET tidemark.request_id = 'schema'; {schema}; SELECT 1"), "1");

    // The client knows the old and the new addresses from the start.
    let mut everywhere = target("A");
    everywhere.addresses.extend(target("A").addresses.iter().map(|old| Address { host: new_host.to_string(), ..*old }));
    let (total, is_over) = (Arc::new(AtomicU64::new(0)), Arc::new(AtomicBool::new(false)));
    let (written, stop, mut writer) = (total.clone(), is_over.clone(), Writer::new(everywhere, 0));
    let load = std::thread::spawn(move || {
        block_on(async {
            while !stop.load(SeqCst) {
                let id = written.load(SeqCst).to_string();
                writer.write(&id, "UPDATE totals SET total = total + 1 WHERE owner = 'A'", &[]).await.unwrap();
                written.fetch_add(1, SeqCst);
            }
        })
    });
    let goes_on = || {
        let before = total.load(SeqCst);
        eventually(|| total.load(SeqCst), |&now| now > before + 20);
    };
    // All in turn: so some are leaders, the new ones must form the majorities, and the stream must find them.
    for (at, name) in names.into_iter().enumerate() {
        for name in names {
            eventually(|| cluster.node_status(name), |status| status["voter"] == true);
        }
        nodes[at] = None;
        std::fs::remove_dir_all(cluster.path(&format!("disk/{name}"))).unwrap();
        goes_on();
        file = file.replace(&format!("{host}:{}", 21011 + at), &format!("{new_host}:{}", 21011 + at));
        cluster.write("cluster.toml", &file);
        cluster.run(deploy);
        nodes[at] = start(name);
        goes_on();
    }
    is_over.store(true, SeqCst);
    load.join().unwrap();
    let nodes_of = |site: Target| {
        site.addresses.clone().into_iter().map(move |one| Target { addresses: vec![one], ..site.clone() })
    };
    for node in ["A", "B"].map(target).into_iter().flat_map(nodes_of) {
        await_value(&node, "SELECT total FROM totals", &total.load(SeqCst).to_string());
    }
    // A deployed cluster's backup, over TLS.
    assert!(cluster.run("backup saved").contains("Saved 1 rows"));
}

#[test]
fn a_deployed_cluster_gets_a_new_site_and_a_node_moves() {
    let host = Ipv4Addr::from(0x7f40_0000 | std::process::id());
    let sites = format!("[sites]\nA = ['{host}:21041', '{host}:21042', '{host}:21043']\n");
    let cluster = Cluster::new(&sites, "");
    cluster.run("deploy cluster.toml --out out --data-dir disk --memory 64");
    std::fs::rename(cluster.path("out/operator"), cluster.path("data")).unwrap();
    let start = |name| Node::start(&cluster, name, &[]);
    let mut nodes = Vec::from(["A-1", "A-2", "A-3"].map(start));
    let target = |site| Endpoints::read(&cluster.path("data/endpoints.json")).unwrap().direct(site).unwrap();
    let schema = "CREATE TABLE totals (total bigint); INSERT INTO totals VALUES (7)";
    await_value(&target("A"), &format!("SET tidemark.request_id = 'schema'; {schema}; SELECT 1"), "1");

    // The operator's folder is away from the authority, so the new node's folder takes a `deploy`.
    let file = format!("{sites}B = ['{host}:21044']\n[links]\nA = {{ B = 10 }}\n");
    cluster.write("cluster.toml", &file);
    cluster.check_fails("apply cluster.toml --timeout 5", "deploy");
    cluster.run("deploy data/resolved-cluster.toml --out out");
    let _new = start("B-1");
    cluster.run("apply cluster.toml --timeout 120");
    await_value(&target("B"), "SELECT total FROM totals", "7");

    // Next to the authority, `apply` writes the folder itself. The other nodes still have the first file.
    cluster.write("cluster.toml", &file.replace("21043", "21045"));
    drop(nodes.pop());
    cluster.run("apply cluster.toml --dir out/operator --timeout 120");
    nodes.push(start("A-3"));
    let moved = Endpoints::read(&cluster.path("out/operator/endpoints.json")).unwrap().direct("A").unwrap();
    await_value(
        &Target { addresses: moved.addresses[2..].to_vec(), ..moved },
        "UPDATE totals SET total = 8; SELECT 1",
        "1",
    );
    await_value(&target("B"), "SELECT total FROM totals", "8");
}

#[test]
fn a_node_refuses_the_certificate_of_another_and_deploy_a_file_without_addresses() {
    let cluster = Cluster::new(THREE_SITES, "");
    cluster.check_fails("deploy cluster.toml --out out", "addresses");
    assert!(!cluster.path("out").exists());
    cluster.write("cluster.toml", "[sites]\nA = ['one.example:5601', 'two.example:5601', '[::1]:5601']\n");
    cluster.run("deploy cluster.toml --out out");
    let node = "node cluster.toml --name A-1 --data-dir disk --secrets out/nodes/A-1/secrets.toml";
    cluster.check_fails(&format!("{node} --tls out/nodes/A-2/tls"), "not that of A-1");
}

#[test]
fn a_new_folder_for_a_cluster_that_exists_keeps_its_id_and_must_be_told_where_the_data_is() {
    let cluster = Cluster::new("[sites]\nA = ['one.example:5601']\n", "");
    let id = |out: &str| {
        let text = std::fs::read_to_string(cluster.path(&format!("{out}/nodes/A-1/cluster.toml"))).unwrap();
        tidemark_plan::Cluster::parse(&text).unwrap().id.unwrap()
    };
    cluster.run("deploy cluster.toml --out old --data-dir disk");
    let renewal = "deploy old/operator/resolved-cluster.toml --out new";
    cluster.check_fails(renewal, "give --data-dir");
    cluster.run(&format!("{renewal} --data-dir disk"));
    cluster.run("deploy cluster.toml --out new");
    cluster.run("deploy cluster.toml --out other");
    assert!(id("new") == id("old") && id("other") != id("old"));
    cluster.check_fails("deploy other/operator/resolved-cluster.toml --out new", "is of another cluster");
}

#[test]
fn nothing_leaves_the_machine_unencrypted_unless_that_is_asked_for() {
    let host = Ipv4Addr::from(0x7f40_0000 | std::process::id());
    let cluster = Cluster::new(&format!("[sites]\nA = ['{host}:21021', '192.0.2.1:5601', '192.0.2.2:5601']\n"), "");
    cluster.run("deploy cluster.toml --out out");
    let node = "node cluster.toml --name A-1 --data-dir disk --secrets out/nodes/A-1/secrets.toml";
    cluster.check_fails(node, "cannot call A-2");

    std::fs::rename(cluster.path("out/operator"), cluster.path("data")).unwrap();
    std::fs::remove_dir_all(cluster.path("data/tls")).unwrap();
    for command in ["status", "fault heal", "page", "backup saved"] {
        cluster.check_fails(command, "authority.pem");
    }
}

#[test]
fn a_local_cluster_keeps_tls_when_it_is_resumed_and_binds_logins_to_it() {
    let cluster = Cluster::new(THREE_SITES, NOTES);
    cluster.run(&format!("{} --tls", up()));
    cluster.run("down");
    cluster.run(&up());
    assert!(cluster.dsn("A").contains("sslmode=verify-full&channel_binding=require"));
    let endpoints = Endpoints::read(&cluster.path("data/endpoints.json")).unwrap();
    await_value(
        &endpoints.direct("C").unwrap(),
        "INSERT INTO notes VALUES ('C', 1, '') ON CONFLICT DO NOTHING; SELECT 1",
        "1",
    );
    await_value(&endpoints.direct("A").unwrap(), "SELECT count(*) FROM notes", "1");

    let mut psql = Command::new("/usr/lib/postgresql/15/bin/psql");
    let bound = psql.args(["-X", &cluster.dsn("A"), "-c", "SHOW server_version"]);
    let bound = bound.output().unwrap();
    assert!(bound.status.success(), "{}", String::from_utf8_lossy(&bound.stderr));
}

#[test]
fn no_file_of_a_node_holds_a_password_or_a_token() {
    let host = Ipv4Addr::from(0x7f40_0000 | std::process::id());
    let cluster = Cluster::new(&format!("[sites]\nA = ['{host}:21031']\n"), "");
    cluster.run("deploy cluster.toml --out out --data-dir disk --memory 64 --inject-faults");
    let node = Node::start(&cluster, "A-1", &[]);
    let site = Endpoints::read(&cluster.path("out/operator/endpoints.json")).unwrap().direct("A").unwrap();
    let role = "CREATE ROLE desk LOGIN PASSWORD 'open-sesame'";
    await_value(&site, &format!("SET tidemark.request_id = 'role'; {role}; SELECT 1"), "1");
    drop(node);

    let secrets = Secrets::load(&cluster.path("out/operator/secrets.toml")).unwrap();
    let is_in_files = |text: &str| {
        let search =
            Command::new("grep").args(["-rqF", text, "out/nodes", "disk"]).current_dir(cluster.path("")).status();
        search.unwrap().success()
    };
    assert!(is_in_files("desk"));
    for secret in
        [&secrets.client_password, &secrets.admin_token, &secrets.fault_token, &secrets.placement_token, "open-sesame"]
    {
        assert!(!is_in_files(secret), "{secret}");
    }
}

#[test]
fn an_eager_peer_is_reached_by_a_sealed_detour_until_that_is_cut_too() {
    let cluster = Cluster::new(THREE_SITES, NOTES);
    cluster.run(&format!("{} --tls", up()));
    let endpoints = Endpoints::read(&cluster.path("data/endpoints.json")).unwrap();
    let [a, c] = ["A", "C"].map(|site| endpoints.direct(site).unwrap());
    let save_note = |id: u8| {
        await_value(&c, &format!("INSERT INTO notes VALUES ('C', {id}) ON CONFLICT DO NOTHING; SELECT 1"), "1");
        await_value(&a, "SELECT count(*) FROM notes WHERE owner = 'C'", &id.to_string());
    };
    cluster.check_fails("fault cut A A", "two ends");
    cluster.check_fails("fault cut A NOWHERE", "NOWHERE");

    cluster.run("fault cut A C");
    let detours = || cluster.node_status("C-1")["detours"].clone();
    eventually(detours, |detours| *detours == json!([{ "site": "A", "through": ["B"] }]));
    save_note(1);
    // A new process has a new key, and has never been in touch with the other end.
    cluster.run("fault kill C-1");
    cluster.run("fault start C-1");
    save_note(2);

    cluster.run("fault cut A B");
    let refusal = value(&c, "INSERT INTO notes VALUES ('C', 99); SELECT 1").unwrap_err();
    assert!(format!("{refusal:?}").contains("55T0"), "{refusal:?}");
    cluster.run("fault heal");
    save_note(3);
    eventually(detours, |detours| *detours == json!([]));
}

#[test]
fn what_a_caller_sends_to_the_tls_library_does_not_reach_the_log() {
    let cluster = Cluster::new("[sites]\nA = 1\n", "");
    cluster.run(&format!("{} --tls", up()));
    let endpoints: Value =
        serde_json::from_slice(&std::fs::read(cluster.path("data/endpoints.json")).unwrap()).unwrap();
    let node = &endpoints["sites"]["A"]["nodes"][0];
    let log_bytes = || std::fs::metadata(node["log"].as_str().unwrap()).unwrap().len();

    // A ClientHello whose server name is 16,000 illegal characters.
    let sized =
        |width: usize, parts: &[&[u8]]| [&parts.concat().len().to_be_bytes()[8 - width..], &parts.concat()].concat();
    let name = sized(2, &[b"\0\0", &sized(2, &[&sized(2, &[b"\0", &sized(2, &[&[0x7f; 16_000]])])])]);
    let body = sized(3, &[b"\x03\x03", &[0; 33], b"\0\x02\x13\x01\x01\0", &name]);
    let hello = [&b"\x16\x03\x01"[..], &sized(2, &[b"\x01", &body])].concat();
    let before = log_bytes();
    for _ in 0..10 {
        let mut caller = std::net::TcpStream::connect(node["admin"].as_str().unwrap()).unwrap();
        caller.write_all(&hello).unwrap();
        let _ = caller.read_to_end(&mut Vec::new());
    }
    assert!(log_bytes() - before < 16_000);
}

/// The first value of the last statement.
fn value(target: &Target, sql: &str) -> Result<String, Failure> {
    let answer = block_on(async { target.connect(0).await?.query(sql).await })?;
    Ok(answer.outcomes.last().and_then(|outcome| outcome.value()).unwrap_or_default().into())
}

#[track_caller]
fn await_value(target: &Target, sql: &str, expected: &str) {
    let _ = eventually(|| value(target, sql), |answer| answer.as_ref().is_ok_and(|value| value == expected));
}

fn block_on<T>(work: impl Future<Output = T>) -> T {
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(work)
}
