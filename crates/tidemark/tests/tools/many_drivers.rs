//! `bench --hosts` and `network --hosts`, with loopback addresses for machines.

use std::net::TcpListener;
use std::process::{Child, Output, Stdio};

use serde_json::Value;

use crate::support::{self, Cluster};

const HOSTS: [&str; 3] = ["127.0.0.2", "127.0.0.3", "127.0.0.4"];

/// Each port holds the plans of one other, far away, and may use old ones. So only two drivers together can see a stale booking.
const STALE_PLANS: &str = r#"
[sites]
A = 1
B = 1
C = 1

[links]
A = { B = 200, C = 200 }
B = { C = 200 }

[copies]
berth_plans = { A = ["B", "C"], B = ["C"] }
sailings = { A = ["B", "C"], B = ["C"] }

[settings]
allow_stale = ["berth_plans"]
"#;

/// Runs a driver for each of the hosts, with its own flags.
fn drive(cluster: &Cluster, flags: [&str; 3]) -> [Output; 3] {
    let port = TcpListener::bind((HOSTS[0], 0)).unwrap().local_addr().unwrap().port();
    let bench = format!("bench --endpoints data/endpoints.json --records 30000 --hosts {}", HOSTS.join(","));
    let start = |index: usize| {
        let mut command =
            cluster.command(&format!("{bench} --meeting-port {port} --host {} {}", HOSTS[index], flags[index]));
        command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
    };
    [0, 1, 2].map(start).map(Child::wait_with_output).map(Result::unwrap)
}

fn complaint(output: &Output) -> String {
    assert!(!output.status.success());
    String::from_utf8_lossy(&output.stderr).into_owned()
}

#[test]
fn drivers_pool_their_figures_their_replans_and_their_verdicts() {
    let cluster = Cluster::new(STALE_PLANS, "");
    cluster.run(&support::up().replace("--schema schema.sql", ""));
    let load =
        "--mix book=3,replan=1 --skew 3 --rate 150 --terminals 90 --warmup 0 --seconds 4 --every-receipt --json out";
    for output in drive(&cluster, [load; 3]) {
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    }
    let report: Value = serde_json::from_slice(&std::fs::read(cluster.path("out")).unwrap()).unwrap();
    let (run, phases) = (&report["runs"][0], report["phases"].as_array().unwrap());
    let names = Vec::from_iter(phases.iter().map(|phase| phase["name"].as_str().unwrap()));
    assert_eq!(names, ["schema", "load", "check", "connect", "run at 150", "check"]);
    assert!(phases.iter().all(|phase| HOSTS.iter().all(|host| phase["seconds"][host].is_f64())));
    assert!(report["load"]["rows"].as_u64().unwrap() > 30_000 && report["is_checked"] == true);
    let by_port = ["A", "B", "C"].map(|port| run["ports"][port]["bookings"]["scheduled"].as_u64().unwrap());
    assert!(!by_port.contains(&0) && run["kinds"]["book"]["scheduled"] == by_port.iter().sum::<u64>(), "{run}");
    assert!(run["stale_plans"]["bookings_stale"].as_u64().unwrap() > 0 && run["clock_doubt"].is_f64(), "{run}");

    let sell_again = "INSERT INTO bookings VALUES ('B', 1, 1000000, 1, '', 0) ON CONFLICT DO NOTHING";
    cluster.await_rows("B", sell_again, "");
    cluster.await_rows("B", "SELECT count(*) FROM bookings WHERE port = 'B' AND voyage = 1 AND slot = 1000000", "1");
    for output in drive(&cluster, ["--no-load --seconds 0 --settle 0"; 3]) {
        assert!(complaint(&output).contains("B: sailings, slots and bookings disagree"));
    }

    // The first host cannot make the schema a second time, and the others must not wait for it for ever.
    let [first, second, _] = drive(&cluster, ["--seconds 0"; 3]).each_ref().map(complaint);
    assert!(first.contains("cannot create the schema"), "{first}");
    assert!(second.contains("the driver at 127.0.0.2 has stopped"), "{second}");

    let [first, second, third] = drive(&cluster, ["--rate 5", "--rate 5", "--rate 6"]).each_ref().map(complaint);
    assert!(first.contains("the driver at 127.0.0.4 differs in its rate"), "{first}");
    assert!([second, third].iter().all(|said| said.contains("the driver at 127.0.0.2 has stopped")));
    cluster.check_fails("bench --endpoints data/endpoints.json --hosts 127.0.0.2 --host 127.0.0.9", "one of --hosts");
}

#[test]
fn a_network_with_hosts_can_be_deployed() {
    let folder = Cluster::new("", "");
    for (number, network) in ["--ports 4", "dense --together"].into_iter().enumerate() {
        let text = folder.run(&format!("network {network} --hosts {}", HOSTS.join(",")));
        std::fs::write(folder.path("placed.toml"), text).unwrap();
        folder.run(&format!("deploy placed.toml --out out{number} --accept-risk no-spare-copy"));
        let endpoints = std::fs::read_to_string(folder.path(&format!("out{number}/operator/endpoints.json"))).unwrap();
        assert!(HOSTS.iter().all(|host| endpoints.contains(host)), "{endpoints}");
    }
    folder.check_fails("network --hosts 127.0.0.2,127.0.0.3", "more nodes than there are hosts");
}
