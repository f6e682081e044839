//! Builds this site's part of new indexes, in the background, one small transaction after another.
//!
//! It keeps nothing: how far an index is built is a row, so any node can go on where another stopped. Every node of the
//! site tries, and a step takes effect only for one that knows the count of rows so far, so the others fall back to
//! checking now and then that it moves. No answer depends on any of this; until an index is built, scans stand in.

use std::sync::Arc;
use std::time::Duration;

use tidemark_base::Position;
use tidemark_core::{Attempt, Budget, Freshness, Outcome, ReadRequest, Request};
use tidemark_sql::{Error, unbuilt_indexes};
use tidemark_value::{Type, Value};
use tokio::time::sleep;

use crate::Backend;
use crate::program::{Call, Input, Program, Report, Statement, encode};

const LOOK_INTERVAL: Duration = Duration::from_millis(500);
/// Between steps. A step writes as much as a hundred bookings do, on every node that holds the rows.
const STEP_PAUSE: Duration = Duration::from_millis(25);
const STEP: &str = "SELECT rows_built, advanced FROM tidemark.build_index($1, $2, $3)";

/// Never returns.
pub async fn build_indexes(backend: Arc<dyn Backend>) {
    loop {
        sleep(LOOK_INTERVAL).await;
        for (index, owner) in unbuilt(&*backend) {
            let mut rows_built = 0;
            // After a refusal too it goes on to the next, and comes back to this one with the next look.
            while let Some((rows, advanced)) = step(&*backend, &index, &owner, rows_built).await {
                rows_built = rows;
                sleep(if advanced { STEP_PAUSE } else { LOOK_INTERVAL }).await;
            }
        }
    }
}

/// As this node's view shows them. None if it cannot tell just now.
fn unbuilt(backend: &dyn Backend) -> Vec<(String, String)> {
    let Some(view) = backend.views().borrow().clone() else { return vec![] };
    let request = ReadRequest { began: backend.now(), freshness: Freshness::default(), previous: Position::MIN };
    let budget = Budget { units: u64::MAX, interrupted: &|| false };
    let attempt = view.read(request.began, request, budget, &mut |access| match unbuilt_indexes(access) {
        Ok(unbuilt) => Ok(unbuilt),
        Err(Error::Stop(stop)) => Err(stop),
        Err(Error::Sql(error)) => {
            tracing::warn!(error = %error.message, "cannot tell which indexes to build");
            Ok(vec![])
        }
    });
    if let Attempt::Answered(answer) = attempt { answer.value } else { vec![] }
}

/// The rows built so far and whether this step added to them, if there are more to do.
async fn step(backend: &dyn Backend, index: &str, owner: &str, rows_built: i64) -> Option<(i64, bool)> {
    let statement =
        Statement { text: STEP.to_owned(), parameters: vec![Type::Text, Type::Text, Type::Int8], results: None };
    let input = Input::Parameters(vec![Value::text(index), Value::text(owner), rows_built.into()]);
    let calls = vec![Call { statement: Arc::new(statement), input, read_only: false, seen: None, won: None }];
    let program = Program { calls, commit: true, ..Program::empty() };
    let request = Request { program: encode(&program), freshness: Freshness::default(), timeout: None, queueing: None };
    let Outcome::Finished(finished) = backend.submit(request).outcome.await.ok()? else { return None };
    let report: Report = postcard::from_bytes(&finished.answer).ok()?;
    match report.answers.first()?.rows.first()?[..] {
        [Value::Int(rows), Value::Bool(advanced)] => Some((rows, advanced)),
        _ => None,
    }
}
