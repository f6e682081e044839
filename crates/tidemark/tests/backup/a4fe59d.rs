//! Roles keep the rights that they had at a4fe59d, and gain none.

use std::fs;

use postgres::{Client, NoTls};
use serde_json::json;

use crate::exactness::edit;
use crate::round_trip::{fixture, settled};
use crate::support::{Cluster, eventually};

/// In the words of that release's dump, which has no grant on a sequence.
const OBJECTS: [(&str, &str); 12] = [
    ("sequence", "CREATE SEQUENCE s.other AS bigint START 1 INCREMENT 1 MINVALUE 1 MAXVALUE 1000 CACHE 1"),
    (
        "function",
        "CREATE OR REPLACE FUNCTION s.f(t character varying, OUT n integer) RETURNS integer VOLATILE SECURITY DEFINER",
    ),
    ("function", "CREATE OR REPLACE FUNCTION s.f(i integer) RETURNS integer STABLE SECURITY DEFINER"),
    ("function", "CREATE OR REPLACE FUNCTION f(t character varying) RETURNS integer VOLATILE"),
    ("grant", "GRANT INSERT ON TABLE dropped TO \"Till\""),
    ("grant", "GRANT \"Till\" TO heir"),
    ("grant", "GRANT DELETE ON TABLE s.long TO cleaner"),
    ("grant", "GRANT EXECUTE ON FUNCTION s.f(character varying) TO caller"),
    ("grant", "GRANT SELECT ON TABLE dropped TO reader"),
    ("grant", "GRANT INSERT ON TABLE public.ids TO reader"),
    ("grant", "GRANT EXECUTE ON FUNCTION s.f(integer) TO reader"),
    ("grant", "GRANT EXECUTE ON FUNCTION f(character varying) TO reader"),
];
const ROLES: [&str; 5] = ["Till", "heir", "cleaner", "caller", "reader"];
const DRAW: &str = "SELECT nextval('even') > 0, nextval('s.other') > 0";

#[test]
fn whoever_could_write_can_still_draw_from_every_sequence() {
    let cluster = restore_with(&[]);
    for role in ROLES {
        let expected = if role == "reader" { "42501" } else { "t|t" };
        assert_eq!(ask(&cluster, role, DRAW), expected, "{role}");
    }
    assert_eq!(ask(&cluster, "Till", "INSERT INTO dropped VALUES (nextval('even'))"), "");
    assert_eq!(ask(&cluster, "Till", "SELECT setval('even', 2)"), "42501");

    let cluster = restore_with(&[("grant", "GRANT UPDATE ON TABLE dropped TO PUBLIC")]);
    assert_eq!(ask(&cluster, "reader", DRAW), "t|t");
}

/// Restores the backup in `tests/backups`, with more in its manifest.
fn restore_with(more: &[(&str, &str)]) -> Cluster {
    let cluster = Cluster::start("[sites]\nA = 1\nB = 1\n[links]\nA = { B = 2 }\n[retired]\nC = 'A'\n", "");
    let saved = cluster.path("saved");
    fs::create_dir(&saved).unwrap();
    for file in fs::read_dir(fixture(&cluster, "a4fe59d")).unwrap().map(Result::unwrap) {
        fs::copy(file.path(), saved.join(file.file_name())).unwrap();
    }
    let mut records = "\"schema\": [".to_owned();
    let mut add = |kind: &str, name: &str, statement: &str| {
        records += &format!("{},", json!({ "kind": kind, "name": name, "statement": statement }));
    };
    for role in ROLES {
        add("role", role, &format!("CREATE ROLE \"{role}\" LOGIN PASSWORD 'secret'"));
    }
    for (kind, statement) in OBJECTS.iter().chain(more) {
        let body = if *kind == "function" { " LANGUAGE sql AS 'SELECT 1'" } else { "" };
        add(kind, if *kind == "sequence" { "s.other" } else { statement }, &format!("{statement}{body}"));
    }
    add("divided", "s.other", "1000");
    edit(&saved, "manifest.json", "\"schema\": [", &records);
    let block = json!({ "sequence": "s.other", "site": "A", "first": 1, "last": 1000 });
    edit(&saved, "manifest.json", "\"blocks\": [", &format!("\"blocks\": [{block},"));
    // That backup leaves an identity's sequence in doubt.
    cluster.check_fails("restore saved", "all is restored");
    cluster
}

/// The rows, or the SQLSTATE.
fn ask(cluster: &Cluster, role: &str, sql: &str) -> String {
    let dsn = format!("postgresql://{role}:secret@{}", cluster.dsn("A").split_once('@').unwrap().1);
    let ask = || Client::connect(&dsn, NoTls).map(|mut client| settled(&mut client, sql));
    eventually(ask, Result::is_ok).unwrap().unwrap_or_else(|code| code)
}
