//! What a deployment refuses by default, and how its secrets are replaced while it serves. The steps are those of docs/secrets.md.

use std::io::{BufRead, BufReader};
use std::net::Ipv4Addr;
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::mpsc::{Receiver, channel};
use std::thread::JoinHandle;

use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};
use rustix::process::{Pid, Signal, kill_process};
use tidemark_harness::{Endpoints, Login, Target};
use tidemark_server::{AdminClient, Secrets, Trust, private_files};

use super::{Node, await_value, block_on, value};
use crate::support::{Cluster, PATIENCE, eventually};

const DEPLOY: &str = "deploy cluster.toml --out out --data-dir disk --memory 64";

/// A node that runs from a copy of its folder, as on a machine of its own.
struct Machine {
    name: &'static str,
    node: Node,
    log: Receiver<String>,
}

impl Machine {
    fn start(cluster: &Cluster, name: &'static str) -> Self {
        install(cluster, name);
        let mut command = Command::new(cluster.path(&format!("etc/{name}/start")));
        command.env("TIDEMARK", env!("CARGO_BIN_EXE_tidemark")).current_dir(cluster.path("")).stderr(Stdio::piped());
        let (mut node, (sender, log)) = (Node(command.spawn().unwrap()), channel());
        let lines = BufReader::new(node.0.stderr.take().unwrap()).lines().map_while(Result::ok);
        std::thread::spawn(move || lines.for_each(|line| drop(sender.send(line))));
        Self { name, node, log }
    }

    /// Returns what the node says of it.
    fn reload(&self, cluster: &Cluster) -> String {
        install(cluster, self.name);
        kill_process(Pid::from_child(&self.node.0), Signal::HUP).unwrap();
        let mut lines = std::iter::repeat_with(|| self.log.recv_timeout(PATIENCE).unwrap());
        lines.find(|line| line.contains("certificates and secrets")).unwrap()
    }
}

#[test]
fn a_stolen_node_s_key_is_shut_out_under_load_with_no_booking_refused() {
    // B's bookings are eager, so each needs the link between the sites.
    let rest = "[links]\nA = { B = 10 }\n[copies.totals]\nA = ['B']\nB = ['A']\n[settings]\norder = ['A', 'B']\nadmin_sites = ['A']\nlanes = 'off'\n";
    let cluster = deployed(&[("A", 21061..21064), ("B", 21064..21067)], rest);
    let mut machines = Vec::from(["A-1", "A-2", "A-3", "B-1", "B-2", "B-3"].map(|name| Machine::start(&cluster, name)));
    make_roles(
        &cluster,
        "CREATE TABLE totals (owner text PRIMARY KEY, total bigint) WITH (tidemark.owner_column = owner);",
    );
    for site in ["A", "B"] {
        let insert = format!("INSERT INTO totals VALUES ('{site}', 0) ON CONFLICT DO NOTHING; SELECT 1");
        await_value(&terminal(&cluster, site), &insert, "1");
    }
    for machine in &machines {
        eventually(|| cluster.node_status(machine.name), |status| status["voter"] == true);
    }
    // The thief runs a follower, so that the site can do without it.
    let is_stolen = |it: &Machine| it.name.starts_with('B') && cluster.node_status(it.name)["role"] == "follower";
    let thief = machines.remove(machines.iter().position(is_stolen).unwrap());
    let old_token = Secrets::load(&cluster.path("data/secrets.toml")).unwrap().admin_token;
    let old_trust = Trust::load(&cluster.path("data/tls/authority.pem")).unwrap();
    let admin_of = |name: &str, trust| {
        AdminClient::new(cluster.node(name)["admin"].as_str().unwrap(), &old_token).with_tls(Some(trust), name)
    };
    let connections_of_thief =
        || block_on(admin_of(thief.name, &old_trust).status()).unwrap().peers.iter().filter(|it| it.connected).count();
    let old_operator = founder(&cluster, "A");

    let is_over = Arc::new(AtomicBool::new(false));
    let give_to_terminals = || copy(&cluster, "out/terminals", "tills");
    give_to_terminals();
    let loads = ["A", "B"].map(|site| book(&cluster, site, thief.name, is_over.clone()));
    let total =
        |site: &str| value(&founder(&cluster, "A"), &format!("SELECT total FROM totals WHERE owner = '{site}'"));
    let goes_on = || {
        let before: u64 = total("B").unwrap().parse().unwrap();
        eventually(
            || total("B").unwrap().parse::<u64>().unwrap(),
            |&now| now > before + 5 || loads.iter().any(|it| it.is_finished()),
        );
    };
    let rotate = |step: &str| format!("deploy cluster.toml --out out --rotate {step} --without {}", thief.name);
    let reload_all = || {
        for machine in &machines {
            assert!(machine.reload(&cluster).contains("reloaded"));
            goes_on();
        }
    };
    cluster.check_fails(&rotate("switch"), "the next step is `--rotate trust`");
    cluster.run(&rotate("trust"));
    cluster.check_fails(&rotate("switch"), "A-2 has not loaded");
    reload_all();
    cluster.run(&rotate("switch"));
    reload_all();
    assert!(connections_of_thief() > 0);
    cluster.run(&rotate("shut"));
    reload_all();

    // The thief is out, although it has not been stopped, and no terminal has been given anything yet.
    eventually(connections_of_thief, |&count| count == 0);
    let new_trust = Trust::load(&cluster.path("data/tls/nodes.pem")).unwrap();
    assert!(format!("{:#}", block_on(admin_of("A-1", &new_trust).status()).unwrap_err()).contains("401"));
    check_shut_out(&old_operator, "needs its own client certificate");
    goes_on();
    assert_eq!(connections_of_thief(), 0);

    give_to_terminals();
    cluster.run(&rotate("finish"));
    reload_all();
    let name = thief.name;
    drop(thief);
    std::fs::remove_dir_all(cluster.path(&format!("disk/{name}"))).unwrap();
    let _replacement = Machine::start(&cluster, name);
    eventually(|| cluster.node_status(name), |status| status["voter"] == true);
    is_over.store(true, SeqCst);
    for (site, load) in ["A", "B"].into_iter().zip(loads) {
        let booked = load.join().unwrap().to_string();
        await_value(&founder(&cluster, "A"), &format!("SELECT total FROM totals WHERE owner = '{site}'"), &booked);
    }
    check_shut_out(&old_operator, "invalid peer certificate");
    await_value(&founder(&cluster, "A"), "CREATE TABLE IF NOT EXISTS later (id integer); SELECT 1", "1");
    assert!(!cluster.path("out/authority/next").exists());
}

#[test]
fn terminals_change_no_schema_and_a_password_alone_makes_no_administrator() {
    let links = "[links]\nA = { B = 2 }\n";
    let sites = [("A", 21071..21072), ("B", 21072..21073)];
    Cluster::new(&file_of(&sites, links), "").check_fails(DEPLOY, "has no `admin_sites`");
    let cluster = deployed(&sites, &format!("{links}[accepts_writes]\nA = ['B']\n[settings]\nadmin_sites = ['A']\n"));
    let machines = ["A-1", "B-1"].map(|name| Machine::start(&cluster, name));
    make_roles(
        &cluster,
        "CREATE TABLE t (owner text PRIMARY KEY) WITH (tidemark.owner_column = owner); CREATE USER chief PASSWORD 'secret' SUPERUSER;",
    );
    let refusal = |target: &Target, sql| value(target, sql).unwrap_err().code().to_owned();
    let a = terminal(&cluster, "A");
    await_value(&terminal(&cluster, "B"), "SELECT 1", "1");
    await_value(&a, "INSERT INTO t VALUES ('A') ON CONFLICT DO NOTHING; SELECT 1", "1");
    assert_eq!([refusal(&a, "DROP TABLE t"), refusal(&a, "CREATE ROLE other")], ["42501"; 2]);
    // B could only give its word for either.
    for (at_b, why) in
        [(founder(&cluster, "B"), "no administrator's writes"), (terminal(&cluster, "B"), "may not work")]
    {
        let refusal = || value(&at_b, "DELETE FROM t WHERE owner = 'A'").unwrap_err().to_string();
        eventually(refusal, |refusal| refusal.contains(why));
    }
    let of_b = std::fs::read_to_string(cluster.path("out/terminals/B/dsn")).unwrap();
    assert_eq!(psql(&cluster, "out/terminals/B", of_b.trim()), "terminal_B");
    assert!(
        psql(&cluster, "out/terminals/B", &of_b.trim().replace(":21072", ":21071")).contains("may not log in at A")
    );
    let roles = std::fs::read_to_string(cluster.path("out/roles/B.sql")).unwrap();
    let widen = roles.lines().find_map(|line| line.strip_prefix("-- ALTER")).unwrap();
    await_value(&founder(&cluster, "A"), &format!("ALTER{widen} SELECT 1"), "1");
    await_value(&terminal(&cluster, "B"), "UPDATE t SET owner = 'A' WHERE owner = 'A' RETURNING owner", "A");
    await_value(&founder(&cluster, "A"), "ALTER ROLE \"terminal_B\" SET tidemark.sites = 'B'; SELECT 1", "1");

    cluster.run(&format!("{DEPLOY} --administrator chief"));
    let read = |stem: &str| {
        Some(
            ["pem", "key"]
                .map(|end| std::fs::read_to_string(cluster.path(&format!("out/{stem}.{end}"))).unwrap())
                .concat(),
        )
    };
    let first = founder(&cluster, "A");
    let with = |login: &Login, identity| Target { login: Login { identity, ..login.clone() }, ..first.clone() };
    let chief = Login { user: "chief".into(), password: "secret".into(), ..first.login.clone() };
    let own = read("administrators/chief/administrator");
    await_value(&with(&chief, own.clone()), "SELECT current_user", "chief");
    for (login, other) in [(&chief, first.login.identity.clone()), (&first.login, own)] {
        for identity in [None, other, read("nodes/B-1/tls/node")] {
            check_shut_out(&with(login, identity), "needs its own client certificate");
        }
    }
    assert_eq!(psql(&cluster, "data", &cluster.dsn("A")), "tidemark");
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let mut without_certificate = runtime.block_on(a.connect(0)).unwrap();
    await_value(&first, "ALTER ROLE \"terminal_A\" SUPERUSER; SELECT 1", "1");
    assert_eq!(runtime.block_on(without_certificate.query("DROP TABLE t")).err().unwrap().code(), "42501");

    // The first password changes with no restart.
    let file = cluster.path("out/authority/secrets.toml");
    Secrets { client_password: "changed".into(), ..Secrets::load(&file).unwrap() }.replace(&file).unwrap();
    cluster.run(DEPLOY);
    assert!(machines[0].reload(&cluster).contains("reloaded"));
    check_shut_out(&first, "password authentication failed");
    await_value(&founder(&cluster, "A"), "SELECT 1", "1");
}

#[test]
fn a_company_s_authority_with_an_intermediate_serves_clients() {
    let cluster = deployed(&[("A", 21081..21084)], "");
    let machines = ["A-1", "A-2", "A-3"].map(|name| Machine::start(&cluster, name));
    make_roles(&cluster, "");
    let authority = |name: &str| {
        let mut parameters = CertificateParams::default();
        parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        parameters.distinguished_name.push(DnType::CommonName, name);
        parameters
    };
    let key = || KeyPair::generate().unwrap();
    let root = CertifiedIssuer::self_signed(authority("root"), key()).unwrap();
    let intermediate = CertifiedIssuer::signed_by(authority("intermediate"), key(), &root).unwrap();
    cluster.write("root.pem", &root.pem());
    cluster.run(&format!("{DEPLOY} --company-authority root.pem"));
    for machine in &machines {
        let (own, tls) = (key(), cluster.path(&format!("etc/{}/tls", machine.name)));
        let leaf = CertificateParams::new([host().to_string()]).unwrap().signed_by(&own, &intermediate).unwrap();
        private_files::replace(&tls.join("company.pem"), &(leaf.pem() + &intermediate.pem())).unwrap();
        private_files::replace(&tls.join("company.key"), &key().serialize_pem()).unwrap();
        assert!(machine.reload(&cluster).contains("company.key does not go with company.pem"));
        private_files::replace(&tls.join("company.key"), &own.serialize_pem()).unwrap();
        assert!(machine.reload(&cluster).contains("reloaded"));
    }
    cluster.write("out/terminals/A/tls/authority.pem", &root.pem());
    let dsn = std::fs::read_to_string(cluster.path("out/terminals/A/dsn")).unwrap();
    assert_eq!(psql(&cluster, "out/terminals/A", dsn.trim()), "terminal_A");
    // This uses the client ports, and the calls between the nodes.
    eventually(|| cluster.command("top").output().unwrap(), |top| top.status.success());
    cluster.run("status");
}

/// Logs in anew for every few bookings, with the authority's file that terminals have by then. It retries nothing, and returns
/// how many it has made.
fn book(cluster: &Cluster, site: &'static str, stolen: &str, is_over: Arc<AtomicBool>) -> JoinHandle<usize> {
    let (folder, stolen) = (cluster.path(&format!("tills/{site}")), cluster.node(stolen)["port"].clone());
    let dsn = std::fs::read_to_string(folder.join("dsn")).unwrap();
    std::thread::spawn(move || {
        let (mut booked, sql) = (0, format!("UPDATE totals SET total = total + 1 WHERE owner = '{site}'"));
        while !is_over.load(SeqCst) {
            let mut target = Target::parse(dsn.trim(), &folder).unwrap();
            target.addresses.retain(|address| stolen != address.port);
            block_on(async {
                let mut connection = target.connect_to(booked).await.unwrap();
                for _ in 0..5 {
                    connection.query(&sql).await.unwrap();
                    booked += 1;
                }
            });
        }
        booked
    })
}

#[track_caller]
fn check_shut_out(target: &Target, reason: &str) {
    let refusal = value(target, "SELECT 1").unwrap_err().to_string();
    assert!(refusal.contains(reason), "{refusal}");
}

/// A loopback address of this process's own.
fn host() -> Ipv4Addr {
    Ipv4Addr::from(0x7f40_0000 | std::process::id())
}

fn file_of(sites: &[(&str, std::ops::Range<u16>)], rest: &str) -> String {
    let line = |(site, ports): (&str, std::ops::Range<u16>)| {
        format!("{site} = {:?}\n", Vec::from_iter(ports.map(|port| format!("{}:{port}", host()))))
    };
    format!("[sites]\n{}{rest}", String::from_iter(sites.iter().cloned().map(line)))
}

fn deployed(sites: &[(&str, std::ops::Range<u16>)], rest: &str) -> Cluster {
    let cluster = Cluster::new(&file_of(sites, rest), "");
    cluster.run(DEPLOY);
    std::os::unix::fs::symlink("out/operator", cluster.path("data")).unwrap();
    cluster
}

fn install(cluster: &Cluster, name: &str) {
    copy(cluster, &format!("out/nodes/{name}"), &format!("etc/{name}"));
}

/// Each file is replaced at once, since terminals read theirs at any time.
fn copy(cluster: &Cluster, from: &str, to: &str) {
    std::fs::create_dir_all(cluster.path(to)).unwrap();
    for entry in std::fs::read_dir(cluster.path(from)).unwrap().map(Result::unwrap) {
        let name = entry.file_name().into_string().unwrap();
        if entry.path().is_dir() {
            copy(cluster, &format!("{from}/{name}"), &format!("{to}/{name}"));
        } else {
            std::fs::copy(entry.path(), cluster.path("draft")).unwrap();
            std::fs::rename(cluster.path("draft"), cluster.path(to).join(name)).unwrap();
        }
    }
}

fn make_roles(cluster: &Cluster, schema: &str) {
    let files = std::fs::read_dir(cluster.path("out/roles")).unwrap();
    let roles = String::from_iter(files.map(|file| std::fs::read_to_string(file.unwrap().path()).unwrap()));
    await_value(&founder(cluster, "A"), &format!("SET tidemark.request_id = 'schema'; {schema} {roles} SELECT 1"), "1");
}

fn founder(cluster: &Cluster, site: &str) -> Target {
    Endpoints::read(&cluster.path("data/endpoints.json")).unwrap().direct(site).unwrap()
}

fn terminal(cluster: &Cluster, site: &str) -> Target {
    let folder = cluster.path(&format!("out/terminals/{site}"));
    Target::parse(std::fs::read_to_string(folder.join("dsn")).unwrap().trim(), &folder).unwrap()
}

/// The role that libpq gets with this string, in that folder.
fn psql(cluster: &Cluster, folder: &str, dsn: &str) -> String {
    let mut psql = Command::new("/usr/lib/postgresql/15/bin/psql");
    psql.args(["-XAt", &format!("{dsn}&channel_binding=require"), "-c", "SELECT current_user"]);
    let output = psql.current_dir(cluster.path(folder)).output().unwrap();
    String::from_utf8([output.stdout, output.stderr].concat()).unwrap().trim().into()
}
