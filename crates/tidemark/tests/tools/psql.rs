//! psql's describing commands print the same for a Tidemark node as for PostgreSQL 15 with the same schema.

use std::io::{BufRead, BufReader, Write};
use std::process::{Command, Stdio};

use crate::postgres::{PROGRAMS, Postgres, psql};
use crate::support::Cluster;

const FREIGHT: &str = include_str!("../../../../workloads/freight/schema.sql");
const ODDITIES: &str = r#"
CREATE TABLE "Odd Table" (
    "Owner" text, "order" uuid, price numeric(10,2) DEFAULT 1.5 CONSTRAINT cheap CHECK (price IS NOT NULL),
    at timestamptz NOT NULL DEFAULT now(), tags text[], code varchar(5), CONSTRAINT its_key PRIMARY KEY ("Owner", "order")
);
CREATE INDEX ON bookings (customer);
CREATE UNIQUE INDEX by_customer ON bookings (port, customer, voyage);
ALTER TABLE pools ADD COLUMN note integer DEFAULT 0;
ALTER TABLE pools ADD UNIQUE (grp, note);
CREATE FUNCTION pair(integer, INOUT b bigint DEFAULT 3, OUT "C" text) AS $$ SELECT b, 'c' $$ LANGUAGE sql;
CREATE FUNCTION pair() RETURNS SETOF integer AS $$ SELECT 1 $$ LANGUAGE sql;
"#;

#[test]
fn describing_commands_print_what_they_print_for_postgres() {
    let schema = format!("{FREIGHT}{ODDITIES}");
    let (cluster, postgres) = (Cluster::start("[sites]\nSGSIN = 1\n", &schema), Postgres::start());
    let (ours, theirs) = (cluster.dsn("SGSIN"), postgres.dsn());
    let groups = "CREATE ROLE tidemark_reader; CREATE ROLE tidemark_writer; CREATE ROLE tidemark_admin";
    assert!(!psql(&theirs, &format!("{schema}{groups}")).contains("ERROR"));
    let roles = "CREATE USER desk IN ROLE tidemark_writer; CREATE ROLE chief SUPERUSER";
    assert_eq!(psql(&ours, roles), psql(&theirs, roles));

    #[rustfmt::skip]
    let commands = [
        r"\dt", r"\d", r"\dt b*", r"\dt public.s*", r"\dt other.*", r"\dt nothing", r"\dv", r"\di", r"\di *pkey",
        r"\d sailings", r"\d public.bookings", r#"\d "Odd Table""#, r"\d its_key", r"\d by_customer",
        r"\d public.*s", r"\d nothing",
        r"\df", r"\df pair", r"\df+ book", r"\df nothing", r"\du desk", r"\du chief", r"\du tidemark_*",
    ];
    for command in commands {
        let (ours, theirs) = (psql(&ours, command), psql(&theirs, command));
        assert!(ours == theirs && !ours.contains("ERROR"), "{command} prints\n{ours}\nand not\n{theirs}");
    }

    // These have facts that differ: sizes, owners, the list of databases.
    for (command, expected) in [
        (r"\dt+", "berth_plans"),
        (r"\d+ pools", "pools_free_check"),
        (r"\l", "UTF8"),
        (r"\l+", "UTF8"),
        (r"\dx", "plpgsql"),
        (r"\dn", "public"),
        (r"\du+", "desk"),
    ] {
        assert!(psql(&ours, command).contains(expected), "{command} prints\n{}", psql(&ours, command));
    }
}

/// psql completes only on a terminal, which `script` lends it. It reads its keys one by one, so they can all be sent at once.
#[test]
fn the_tab_key_completes_names_and_leaves_the_transaction_whole() {
    let cluster = Cluster::start("[sites]\nSGSIN = 1\n", FREIGHT);
    let keys = "BEGIN;\nINSERT INTO sail\t VALUES ('SGSIN', 1, 5, 5);\nUPDATE sailings SET capa\t = 41;\n\
        ALTER TABLE slots ADD COLUMN x no_ty\t\x15SET no_sett\t\x15\\df quo\t\n\\du tidemark_wr\t\n\
        SELECT 'capacity ' || capacity + 1 FROM public.sail\t;\n\\q\n";
    let psql = format!("{PROGRAMS}/psql -XAt -P pager=off -v HISTFILE=/dev/null {}", cluster.dsn("SGSIN"));
    let mut script = Command::new("script");
    script.args(["-qc", &psql, "/dev/null"]).env("TERM", "xterm").stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut terminal = script.spawn().unwrap();
    let (mut keyboard, mut screen) = (terminal.stdin.take().unwrap(), BufReader::new(terminal.stdout.take().unwrap()));
    // Until the prompt is there, the terminal itself would act on the key that erases a line.
    screen.read_until(b'#', &mut Vec::new()).unwrap();
    keyboard.write_all(keys.as_bytes()).unwrap();
    let shown = std::io::read_to_string(screen).unwrap();
    assert!(terminal.wait().unwrap().success());
    for expected in ["public|quote|integer", "tidemark_writer|Cannot login", "capacity 42"] {
        assert!(shown.contains(expected) && !shown.contains("ERROR"), "{shown}");
    }
}
