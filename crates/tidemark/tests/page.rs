//! The live page: in a real browser, and against requests that it must refuse.

mod support;

use support::browser::Browser;
use support::page::Page;
use support::{Cluster, NOTES, THREE_SITES, eventually, http};

const ENTER: char = '\u{e007}';

#[test]
fn the_page_shows_the_cluster_and_explains_the_faults_that_its_buttons_cause() {
    let tags = "CREATE TABLE tags (owner text, tag text, uses integer, PRIMARY KEY (owner, tag));";
    let cluster = Cluster::start(THREE_SITES, &format!("{NOTES}{tags}"));
    let (page, browser) = (Page::start(&cluster, ""), Browser::start());
    let press = |line: &str, label: &str| {
        browser.click(&format!("//div[span[starts-with(., '{line}')]]/button[. = '{label}' and not(@disabled)]"));
    };

    browser.open(&format!("http://{}/", page.address));
    browser.await_text("#login", "Log in");
    assert_eq!(browser.texts("#login-error").concat(), "");
    browser.type_into("#key", &format!("a wrong key{ENTER}"));
    browser.await_text("#login-error", "not this page's");
    assert!(browser.texts("main").is_empty());
    browser.type_into("#key", &format!("{}{ENTER}", page.key));

    browser.await_text("#health", "All ports are well · 5 of 5 nodes serve");
    assert_eq!(browser.texts("#map .name"), ["A", "B", "C"]);
    browser.await_text("#map .backedge[data-from=C][data-to=A]", "eager");
    browser.await_text("#map .tree[data-from=A][data-to=B]", "lazy");
    browser.await_text("#map [data-site=A] .node.leader", "");
    browser.await_text("#copies [data-site=A] td.eager", "");

    // A key is a client's text, and must be shown as text.
    let write =
        "INSERT INTO tags VALUES ('B', '<b>hot</b>', 1) ON CONFLICT (owner, tag) DO UPDATE SET uses = tags.uses + 1";
    let after_a_write =
        || (cluster.try_sql("B", write), browser.texts(".hot"), browser.texts("[data-site=B] .caption"));
    let _ = eventually(after_a_write, |(_, rows, caption)| {
        rows.concat().contains("tags (B, <b>hot</b>)") && caption.concat().contains("/s ·")
    });

    browser.await_text("#lanes", "One lane");
    let _ = eventually(
        || (cluster.try_sql("B", write), browser.texts("#lanes").concat()),
        |(_, lanes)| lanes.contains("100.0% of writes were local"),
    );
    assert!(browser.texts("#mismatches").is_empty());

    // So must a statement.
    let mut open = support::wire::Wire::connect(&cluster.dsn("B-1"));
    open.query("BEGIN; SELECT '<i>slow</i>'").replies();
    browser.click("//button[@id = 'look']");
    browser.await_text("#top", "SELECT '<i>slow</i>'");
    browser.await_text("#top", "INSERT INTO tags VALUES ($1, $2, $3)");
    drop(open);

    assert!(browser.fits_width(390) && browser.fits_width(1440));

    press("A-1", "Kill");
    browser.await_text("#health", "4 of 5 nodes serve");
    assert_eq!(cluster.node_status("A-1")["process"], "stopped");
    press("A-1", "Start");
    browser.await_text("#health", "5 of 5 nodes serve");

    press("The whole port", "Cut off");
    browser.await_text("#troubles h3", "A is cut off");
    browser.await_text(".effect", "55T01At C: writes to rows that A holds");
    browser.await_text(".effect", "55T02At B: writes that read A's rows");
    browser.await_text("#copies [data-site=B] td.late", " s");
    browser.await_text("#map .broken[data-from=C][data-to=A]", "");
    let after_a_refusal =
        || (cluster.try_sql("C", "INSERT INTO notes VALUES ('C', 1, '')"), browser.texts("#figures .bad"));
    let _ = eventually(after_a_refusal, |(answer, tiles)| {
        answer.as_ref().is_err_and(|error| error.starts_with("55T01")) && !tiles.is_empty()
    });

    browser.click("//*[@data-site='C']/*[@class='name']");
    browser.await_text("#port", "A write to rows held at A waits");
    press("The whole port", "Heal");
    browser.await_text("#health", "All ports are well");

    // The printed address logs in by itself, and does not stay in the address bar.
    let second = Page::start(&cluster, "");
    browser.open(&format!("http://{}/#key={}", second.address, second.key));
    browser.await_text("#health", "nodes serve");
    assert!(!browser.address().contains(&second.key));
    drop(second);
    browser.await_text("#health", "Not live");
}

#[test]
fn the_page_refuses_strangers_and_other_web_sites() {
    let cluster = Cluster::start("[sites]\nA = 1\n", NOTES);
    let page = Page::start(&cluster, "--host ops.example");
    let key = format!("Bearer {}", page.key);
    let (key, json) = (("Authorization", key.as_str()), ("Content-Type", "application/json"));
    let get = |path: &str, headers: &[_]| http::request(&page.address, &format!("GET {path}"), headers, "").0;
    let post = |headers: &[_], body| http::request(&page.address, "POST /api/fault", headers, body).0;
    let kill = r#"{"fault": "kill", "target": "A"}"#;

    assert_eq!([get("/", &[]), get("/api/plan", &[]), get("/api/overview", &[])], [200, 401, 401]);
    assert_eq!([get("/api/top", &[]), get("/api/top", &[key])], [401, 200]);
    assert_eq!(get("/api/overview", &[key, ("Host", "ops.example:80")]), 200);
    assert_eq!(get("/api/overview", &[key, ("Host", "evil.example:8080@localhost")]), 421);
    assert_eq!(get("/api/overview", &[key, ("Host", "127.0.0.1.rebound.example")]), 421);
    assert_eq!(post(&[json], kill), 401);
    assert_eq!(post(&[json, ("Authorization", "Bearer ")], kill), 401);
    for origin in ["http://evil.example", "http://127.0.0.1:1", "null"] {
        assert_eq!(post(&[json, key, ("Origin", origin)], kill), 403);
    }
    assert_eq!(post(&[key, ("Content-Type", "text/plain")], kill), 415);
    assert_eq!(post(&[key, json], r#"{"fault": "wipe", "target": "A"}"#), 422);
    assert_eq!(post(&[key, json], r#"{"fault": "kill", "target": "A --dir elsewhere"}"#), 400);

    let remote = Page::start(&cluster, "--cluster data/resolved-cluster.toml --secrets data/secrets.toml");
    let headers = [json, ("Authorization", &format!("Bearer {}", remote.key))];
    assert_eq!(http::request(&remote.address, "POST /api/fault", &headers, kill).0, 403);
    assert_eq!(cluster.node_status("A-1")["process"], "running");
    assert_eq!(post(&[key, json], kill), 200);
    assert_eq!(cluster.node_status("A-1")["process"], "stopped");
    cluster.check_fails("page --listen 0.0.0.0:0", "not encrypted");
}

#[test]
fn plan_saves_the_picture() {
    let cluster = Cluster::new(THREE_SITES, "");
    cluster.run("plan cluster.toml --svg plan.svg");
    let browser = Browser::start();
    browser.open(&format!("file://{}", cluster.path("plan.svg").display()));
    assert!(browser.texts("parsererror").is_empty());
    assert_eq!((browser.texts(".site").len(), browser.texts(".edge[data-from]").len()), (3, 3));
}
