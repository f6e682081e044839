//! What a node tells Prometheus.

mod support;

use support::{Cluster, NOTES, THREE_SITES, eventually, http};

#[test]
fn metrics_count_transactions_and_show_a_site_that_is_cut_off() {
    let cluster = Cluster::start(THREE_SITES, NOTES);
    let get = |path: &str| http::request(cluster.node("C-1")["admin"].as_str().unwrap(), path, &[], "");
    let await_metric = |name: &str, labels: &[&str], least: f64| {
        eventually(|| get("GET /metrics").1, |metrics| sum(metrics, name, labels) >= least)
    };
    assert_eq!([get("GET /health").0, get("GET /ready").0, get("GET /activity").0], [200, 200, 401]);

    cluster.save_note("C", 1);
    cluster.await_notes("C", "C", &[1]);
    let duplicate = || cluster.try_sql("C", "INSERT INTO notes VALUES ('C', 1, '')").unwrap_err();
    eventually(duplicate, |error| error.starts_with("23505"));
    let metrics = await_metric("tidemark_transactions_total", &[r#"kind="write""#, r#"outcome="failed""#], 1.0);
    for kind in [r#"kind="write""#, r#"kind="read""#] {
        let committed = sum(&metrics, "tidemark_transactions_total", &[kind, r#"outcome="committed""#]);
        assert!(committed >= 1.0, "{metrics}");
        assert_eq!(sum(&metrics, "tidemark_transaction_seconds_bucket", &[kind, r#"le="+Inf""#]), committed);
    }
    assert_eq!(sum(&metrics, "tidemark_leader", &[r#"site="C""#, r#"node="C-1""#]), 1.0);
    assert!(sum(&metrics, "tidemark_sent_bytes_total", &[r#"peer_site="A""#]) > 0.0);
    assert!(sum(&metrics, "process_resident_memory_bytes", &[]) > 1e6);

    let wrong_dsn = cluster.dsn("C-1").replace('@', "wrong@");
    let guess = tokio_postgres::connect(&wrong_dsn, tokio_postgres::NoTls);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    assert_eq!(runtime.block_on(guess).err().unwrap().code().unwrap().code(), "28P01");
    await_metric("tidemark_logins_total", &[r#"outcome="wrong_password""#], 1.0);
    await_metric("tidemark_logins_total", &[r#"outcome="accepted""#], 1.0);
    assert!(std::fs::read_to_string(cluster.path("data/logs/C-1.log")).unwrap().contains("a wrong password"));

    cluster.run("fault partition C rest");
    let write = || cluster.try_sql("C", "UPDATE notes SET body = 'new' WHERE owner = 'C' AND id = 1");
    let _ = eventually(write, |answer| answer.as_ref().is_err_and(|error| error.starts_with("55T01")));
    await_metric("tidemark_refusals_total", &[r#"sqlstate="55T01""#], 1.0);
    await_metric("tidemark_refusals_blamed_total", &[r#"sqlstate="55T01""#, r#"blamed="A""#], 1.0);
    let metrics = await_metric("tidemark_copy_lag_seconds", &[r#"owner="B""#, r#"table="notes""#], 1.0);

    let known = |name: &str| {
        let families = ["", "_total", "_bucket", "_count"].map(|ending| name.strip_suffix(ending));
        families.into_iter().flatten().any(|family| metrics.contains(&format!("# TYPE {family} ")))
    };
    for text in [include_str!("../../../deploy/alerts.yml"), include_str!("../../../deploy/grafana.json")] {
        for word in text.split(|letter: char| !letter.is_ascii_lowercase() && letter != '_') {
            assert!(!word.starts_with("tidemark_") || known(word), "no metric {word}");
        }
    }
    assert_eq!(sum(&metrics, "tidemark_build_info", &[concat!(r#"version=""#, env!("CARGO_PKG_VERSION"), '"')]), 1.0);
}

/// Over the samples that have all of these labels.
fn sum(metrics: &str, name: &str, labels: &[&str]) -> f64 {
    let samples = metrics.lines().filter_map(|line| line.strip_prefix(name)?.strip_prefix('{')?.split_once("} "));
    let wanted = samples.filter(|(found, _)| labels.iter().all(|label| found.split(',').any(|one| one == *label)));
    wanted.map(|(_, value)| value.parse::<f64>().unwrap()).sum()
}
