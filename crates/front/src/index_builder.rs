//! Builds this site's part of new indexes, in the background, one small transaction after another.
//!
//! It keeps nothing: how far an index is built is a row, so any node can go on where another stopped. Every node of the
//! site tries, and a step takes effect only for one that knows the count of rows so far, so the others fall back to
//! checking now and then that it moves. No answer depends on any of this; until an index is built, scans stand in.

use std::sync::Arc;
use std::time::Duration;

use tidemark_base::{Moment, encoding};
use tidemark_core::Outcome;
use tidemark_executor::{Call, Input, Program, Report, Statement};
use tidemark_sql::unbuilt_indexes;
use tidemark_value::{Type, Value};
use tokio::time::sleep;

use crate::Backend;

const LOOK_INTERVAL: Duration = Duration::from_millis(250);
/// A page writes as much as a hundred bookings do, on every node that holds the rows. So a step has one page at a site
/// with this many writes a second, and more in proportion at a quieter one.
const BUSY_RATE: f64 = 1000.0;
const PAGES_MAX: f64 = 32.0;
/// After a step of one page. Larger ones get less.
const BUSY_PAUSE: Duration = Duration::from_millis(25);
const STEP: &str = "SELECT rows_built, advanced FROM tidemark.build_index($1, $2, $3, $4)";

/// Never returns.
pub async fn build_indexes(backend: Arc<dyn Backend>) {
    let mut load = Load::default();
    loop {
        sleep(LOOK_INTERVAL).await;
        load.measure(&*backend);
        for (index, owner) in backend.list(unbuilt_indexes) {
            let mut rows_built = 0;
            // After a refusal too it goes on to the next, and comes back to this one with the next look.
            while let Some((rows, advanced)) = step(&*backend, &index, &owner, rows_built, load.pages().into()).await {
                rows_built = rows;
                sleep(if advanced { BUSY_PAUSE / load.pages() } else { 2 * LOOK_INTERVAL }).await;
                load.measure(&*backend);
            }
        }
    }
}

/// How busy the whole site is with writes.
#[derive(Default)]
struct Load {
    per_second: f64,
    /// When it was last measured, and the count of requests then.
    last: (Moment, u64),
}

impl Load {
    fn measure(&mut self, backend: &dyn Backend) {
        let (now, count) = (backend.now(), backend.view().map_or(0, |view| view.requests_ended()));
        let (elapsed, requests) = (now.since(self.last.0), count.saturating_sub(self.last.1));
        if elapsed >= LOOK_INTERVAL {
            (self.per_second, self.last) = (requests as f64 / elapsed.as_secs_f64(), (now, count));
        }
    }

    fn pages(&self) -> u32 {
        (BUSY_RATE / self.per_second).clamp(1.0, PAGES_MAX) as u32
    }
}

/// The rows built so far and whether this step added to them, if there are more to do.
async fn step(backend: &dyn Backend, index: &str, owner: &str, rows_built: i64, pages: i64) -> Option<(i64, bool)> {
    let statement = Statement {
        text: STEP.to_owned(),
        parameters: vec![Type::Text, Type::Text, Type::Int8, Type::Int8],
        results: None,
    };
    let input = Input::Parameters(vec![Value::text(index), Value::text(owner), rows_built.into(), pages.into()]);
    let program = Program::of(Call::new(Arc::new(statement), input));
    let Outcome::Finished(finished) = backend.run(&program).await else { return None };
    let report: Report = encoding::decode(&finished.answer).ok()?;
    match report.answers.first()?.rows.first()?[..] {
        [Value::Int(rows), Value::Bool(advanced)] => Some((rows, advanced)),
        _ => None,
    }
}
