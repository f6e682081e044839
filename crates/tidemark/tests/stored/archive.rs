//! One part of an archive in `tests/stored`, unpacked, with the record of what its release answered.

use std::collections::BTreeMap;
use std::process::Command;
use std::time::{Duration, SystemTime};

use serde::Deserialize;

use crate::support::wire::Wire;
use crate::support::{Cluster, eventually};

const ARCHIVES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/stored");
/// These have no effect, and pass. Any other answer counts at once.
const REFUSALS: [&str; 4] = ["!55T01", "!55T02", "!53T01", "!57014"];
/// Sent first on every connection.
const SETTINGS: &str = "SET tidemark.max_lag = 0";

pub struct Stored {
    pub cluster: Cluster,
    pub record: Record,
    /// What the programs' wall clock is ahead by.
    shift_seconds: i64,
}

#[derive(Deserialize)]
pub struct Record {
    made_at: u64,
    questions: Vec<Question>,
    /// What each site has drawn from the sequence `tickets`.
    pub tickets: BTreeMap<String, Vec<i64>>,
    /// The rows of `traffic` whose writers had been answered when they were killed.
    pub acknowledged: Vec<String>,
}

#[derive(Deserialize)]
struct Question {
    kind: Kind,
    sites: Vec<String>,
    /// Its password is its name. `None` is the first administrator.
    user: Option<String>,
    steps: Vec<Step>,
    answer: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Kind {
    Request,
    Row,
    Version,
    Index,
    Feed,
    Schema,
    Role,
}

#[derive(Debug, Deserialize)]
#[serde(untagged)]
enum Step {
    Query(String),
    /// Each statement is followed by its parameters.
    Pipeline(Vec<Vec<String>>),
}

impl Stored {
    /// To every command and node, the archive seems to be this old, whatever the date is.
    pub fn unpack(name: &str, age: Duration) -> Self {
        let cluster = Cluster::new("", "");
        let (release, part) = name.split_once('/').unwrap();
        let archive = format!("{ARCHIVES}/{release}.tar.xz");
        succeed(
            Command::new("tar").args(["-xf", &archive, "--strip-components=1", part]).current_dir(cluster.path("")),
        );
        let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/stored/calendar.c");
        succeed(Command::new("cc").args(["-shared", "-fPIC", source, "-o"]).arg(cluster.path("calendar.so")));
        // Two copies of one cluster must not let each other in, should one get a port that the other has had.
        if let Ok(text) = std::fs::read_to_string(cluster.path("data/secrets.toml")) {
            let mut secrets: toml::Table = text.parse().unwrap();
            for (_, secret) in secrets.iter_mut().filter(|(name, _)| *name != "client_user") {
                *secret = hex::encode(rand::random::<[u8; 32]>()).into();
            }
            cluster.write("data/secrets.toml", &secrets.to_string());
        }
        let record: Record = serde_json::from_slice(&std::fs::read(cluster.path("record.json")).unwrap()).unwrap();
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs();
        Self { shift_seconds: (record.made_at + age.as_secs()) as i64 - now as i64, cluster, record }
    }

    #[track_caller]
    pub fn run(&self, words: &str) -> String {
        succeed(&mut self.command(words, Duration::ZERO))
    }

    /// To this command alone, it seems `later` still.
    pub fn command(&self, words: &str, later: Duration) -> Command {
        let mut command = self.cluster.command(words);
        command.env("LD_PRELOAD", self.cluster.path("calendar.so"));
        command.env("CALENDAR_SHIFT", (self.shift_seconds + later.as_secs() as i64).to_string());
        command
    }

    pub fn up(&self, words: &str) {
        self.run(&format!("up {words} --detach --memory 32 --timeout 120 --stop-with {}", std::process::id()));
    }

    /// Asks each question of these kinds at every node of its sites, in the order of the kinds.
    pub fn check_answers(&self, kinds: &[Kind]) {
        let (endpoints, mut wrong) = (self.cluster.endpoints(), Vec::new());
        for kind in kinds {
            let questions: Vec<_> = self.record.questions.iter().filter(|question| question.kind == *kind).collect();
            assert!(!questions.is_empty(), "the record has no question of the kind {kind:?}");
            for Question { sites, user, steps, answer, .. } in questions {
                for node in sites.iter().flat_map(|site| endpoints["sites"][site]["nodes"].as_array().unwrap()) {
                    let node = node["name"].as_str().unwrap();
                    let found = self.ask(node, user.as_deref(), steps);
                    if let Some(at) = (0..found.len().max(answer.len())).find(|&at| found.get(at) != answer.get(at)) {
                        let [was, is] = [answer, &found].map(|lines| lines.get(at).map_or("missing", String::as_str));
                        wrong.push(format!(
                            "{kind:?} at {node}: {steps:?}\n  line {at} was {was:.300}\n  and is {is:.300}"
                        ));
                    }
                }
            }
        }
        assert!(wrong.is_empty(), "{} answers have changed:\n{}", wrong.len(), wrong.join("\n"));
    }

    /// The rows and errors of one query string.
    pub fn sql(&self, target: &str, user: &str, sql: &str) -> Vec<String> {
        self.ask(target, Some(user), &[Step::Query(sql.into())])
    }

    #[track_caller]
    pub fn number(&self, target: &str, user: &str, sql: &str) -> i64 {
        let answer = self.sql(target, user, sql).concat();
        answer.trim_matches(['[', ']']).parse().unwrap_or_else(|_| panic!("{sql} gave {answer:?} at {target}"))
    }

    fn ask(&self, target: &str, user: Option<&str>, steps: &[Step]) -> Vec<String> {
        let mut dsn = self.cluster.dsn(target);
        if let Some(user) = user {
            dsn = format!("postgresql://{user}:{user}@{}", dsn.split_once('@').unwrap().1);
        }
        eventually(|| converse(&dsn, steps), |lines| !lines.iter().any(|line| REFUSALS.contains(&line.as_str())))
    }
}

/// Returns its stdout.
#[track_caller]
pub fn succeed(command: &mut Command) -> String {
    let output = command.output().unwrap();
    let [stdout, stderr] = [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    assert!(output.status.success(), "{command:?} failed:\n{stdout}{stderr}");
    stdout.into()
}

fn converse(dsn: &str, steps: &[Step]) -> Vec<String> {
    let rows_and_errors = |replies: String| -> Vec<String> {
        replies.split("; ").filter(|reply| reply.starts_with(['[', '!'])).map(String::from).collect()
    };
    let (mut wire, greeting) = Wire::log_in(dsn, &[("tidemark.scope", "held")]);
    if !greeting.ends_with("idle") {
        return rows_and_errors(greeting);
    }
    let mut lines = rows_and_errors(wire.query(SETTINGS).replies());
    for step in steps {
        match step {
            Step::Query(sql) => wire.query(sql),
            Step::Pipeline(statements) => {
                for words in statements {
                    let values: Vec<_> = words[1..].iter().map(String::as_str).collect();
                    wire.parse("", &words[0]).bind("", "", &values, false).message(b'D', &[b"P\0"]).execute("", 0);
                }
                wire.message(b'S', &[])
            }
        };
        lines.extend(rows_and_errors(wire.replies()));
    }
    lines
}
