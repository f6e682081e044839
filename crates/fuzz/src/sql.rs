//! Any text as a query string, parsed, compiled and run as one transaction on a real node's snapshot.
//!
//! Promised: an answer or an error, never a panic or an internal error; every loop accounts for itself, so the run ends
//! with its budget; and a second run, from cached plans, does the same. Replays and request ids rest on that.

use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use tidemark_base::{Access, Executor, Moment, Position, Stop, Verdict, Workload};
use tidemark_core::{Budget, Freshness, Outcome, ReadRequest, Request, Snapshot, Step, View};
use tidemark_sql::{Command, Engine, Error, split};
use tidemark_value::{Context, Timestamp, Value, wire};

use crate::lone_site::{LoneSite, SCHEMA};

const UNITS_MAX: u64 = 100_000;

static LOADED: LazyLock<(Arc<View>, Moment)> = LazyLock::new(|| {
    let mut site = LoneSite::start(Arc::new(Loader), Moment(0));
    let outcome = site.submit(Request::default());
    assert!(matches!(outcome, Outcome::Finished(_)), "{outcome:?}");
    (site.view.expect("it has started"), site.now)
});

struct Loader;

impl Executor for Loader {
    fn run(&self, _: &[u8], access: &mut dyn Access) -> Result<Verdict, Stop> {
        match run(&Engine::new(), SCHEMA, access) {
            Ok(_) => Ok(Verdict {
                commit: true,
                has_lost: false,
                has_counters: false,
                locks: Vec::new(),
                answer: Bytes::new(),
            }),
            Err(Error::Stop(stop)) => Err(stop),
            Err(Error::Sql(error)) => panic!("the schema is refused: {error:?}"),
        }
    }
}

pub fn feed(bytes: &[u8]) -> bool {
    let Ok(text) = wire::read_utf8(bytes) else { return false };
    let engine = Engine::new();
    let Some(first) = transaction(&engine, text) else { return false };
    if let Some(second) = transaction(&engine, text) {
        assert_eq!(first, second);
    }
    first.is_ok()
}

/// The paragraphs of the file.
pub fn examples() -> Vec<Vec<u8>> {
    include_str!("../seeds/statements.sql").split("\n\n").map(|text| text.as_bytes().to_vec()).collect()
}

/// The rows as text, or the error's code. `None` if the core ended it.
fn transaction(engine: &Engine, text: &str) -> Option<Result<Vec<String>, String>> {
    let (view, now) = &*LOADED;
    let request =
        ReadRequest { began: *now, freshness: Freshness::default(), previous: Position::MIN, workload: Workload::Read };
    let budget = Budget { units: UNITS_MAX, interrupted: &|| false, sender: None };
    let step = Snapshot::new(request, true).run(view, *now, budget, &mut |access| match run(engine, text, access) {
        Ok(rows) => Ok(Ok(rows)),
        Err(Error::Stop(stop)) => Err(stop),
        Err(Error::Sql(error)) => {
            assert!(!error.code.to_string().starts_with("XX") || text.contains("XX"), "{error:?}");
            Ok(Err(error.code.to_string()))
        }
    });
    if let Step::Done(result) = step { Some(result) } else { None }
}

fn run(engine: &Engine, text: &str, access: &mut dyn Access) -> Result<Vec<String>, Error> {
    let mut context = Context::new(Timestamp::from_unix_micros(1_800_000_000_000_000), 7);
    let mut shown = Vec::new();
    for statement in split(text)? {
        let text = match &statement.command {
            Command::Engine => statement.text,
            Command::CopyIn { insert, .. } => insert,
            Command::CopyOut { query, .. } => query,
            _ => continue,
        };
        let types = engine.describe(text, &[], access)?.parameters.clone();
        let value = |&of: &_| wire::read_text(of, "A").or_else(|_| wire::read_text(of, "9")).unwrap_or(Value::Null);
        let values: Vec<_> = types.iter().map(value).collect();
        let answer = engine.execute(text, &types, &values, &mut context, access)?;
        shown.extend(answer.rows.iter().flatten().map(Value::to_string));
    }
    Ok(shown)
}
