//! Builds this site's part of new indexes, in the background, one small transaction after another.
//!
//! It keeps nothing: how far an index is built is a row, so any node can go on where another stopped. Every node of the
//! site tries, and a step takes effect only for one that knows the count of rows so far, so the others fall back to
//! checking now and then that it moves. No answer depends on any of this; until an index is built, scans stand in.
//!
//! A statement waits for a validation, though. If the steps for one are refused for long, the statement is told why, and fails.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use tidemark_base::{Moment, encoding};
use tidemark_core::{Outcome, Refusal};
use tidemark_executor::{Call, End, Input, Program, Report, Statement};
use tidemark_session::{errors, validation_step};
use tidemark_sql::{ALL_ROWS, UnbuiltPart, Validation, ValidationStep, unfinished_indexes};
use tidemark_value::{SqlError, Timestamp, Type, Value, sqlstate};
use tokio::time::sleep;

use crate::Backend;
use crate::looks::{Lookout, next_look};
use crate::registry::Registry;

const LOOK_INTERVAL: Duration = Duration::from_millis(250);
/// A page writes as much as a hundred bookings do, on every node that holds the rows. So a step has one page at a site
/// with this many writes a second, and more in proportion at a quieter one.
const BUSY_RATE: f64 = 1000.0;
const PAGES_MAX: f64 = 32.0;
/// A [lighter](UnbuiltPart::lightness) step grows no further than at a site that could take this many pages of an index.
const LIGHT_PAGES_MAX: u32 = 8;
/// After a step of one page. Larger ones get less.
const BUSY_PAUSE: Duration = Duration::from_millis(25);
/// A failover or a pause at a site that a step needs is over sooner.
const REFUSED_FOR_MAX: Duration = Duration::from_secs(10);
/// After so long with one part it looks for validations, which take turns with each other and with one index.
const TURN: Duration = Duration::from_millis(500);
const STEP: &str = "SELECT rows_built, advanced FROM tidemark.build_index($1, $2, $3, $4)";

/// Never returns. `new_index` tells it that one of this node's clients has just made an index.
pub async fn build_indexes(backend: Arc<dyn Backend>, new_index: Arc<tokio::sync::Notify>, registry: Arc<Registry>) {
    let (mut load, mut refused_since) = (Load::default(), BTreeMap::new());
    // The parts of which a step has run out of time, as one may with a costly rule. They go on a page at a time.
    let (mut slow, mut lookout) = (BTreeSet::new(), Lookout::default());
    // The rows built so far, of the parts whose turn has ended before they did.
    let mut interrupted = BTreeMap::new();
    loop {
        if interrupted.is_empty() {
            tokio::select! {
                () = next_look(LOOK_INTERVAL) => {}
                () = new_index.notified() => {}
            }
        }
        load.measure(&*backend);
        let parts = lookout.list(backend.view().as_deref(), || {
            let Some((parts, _)) = backend.read_newest(unfinished_indexes) else { return Vec::new() };
            *registry.failed_indexes.lock() = parts.failed;
            parts.unbuilt
        });
        refused_since.retain(|part, _| parts.contains(part));
        slow.retain(|part| parts.contains(part));
        let mut resumed = std::mem::take(&mut interrupted);
        for part in parts {
            let (UnbuiltPart { index, owner, is_validation, lightness }, began) = (&part, backend.now());
            // Its first count is a guess, and the statement that made the index may have built a page.
            let (mut rows_built, mut has_asked) = resumed.remove(&part).map_or((0, false), |rows| (rows, true));
            // After a refusal too it goes on to the next, and comes back to this one with the next look.
            let obstacle = loop {
                let pages = load.pages().max(load.pages().min(LIGHT_PAGES_MAX) * lightness);
                let pages = if slow.contains(&part) { 1 } else { pages.into() };
                match step(&*backend, index, owner, rows_built, pages).await {
                    Ok(Some((rows, advanced))) => {
                        let has_rival = !advanced && std::mem::replace(&mut has_asked, true);
                        rows_built = rows;
                        refused_since.remove(&part);
                        sleep(if has_rival { 2 * LOOK_INTERVAL } else { BUSY_PAUSE / load.pages() }).await;
                        load.measure(&*backend);
                    }
                    ended => break ended.err(),
                }
                if backend.now().since(began) >= TURN {
                    interrupted.insert(part.clone(), rows_built);
                    break None;
                }
            };
            // Indexes are built one after another, so that all the site's nodes together go at the pace of one.
            if !is_validation && interrupted.contains_key(&part) {
                break;
            }
            let Some(obstacle) = obstacle else { continue };
            if obstacle.code == sqlstate::QUERY_CANCELED && slow.insert(part.clone()) {
                continue;
            }
            let since = refused_since.entry(part.clone()).or_insert(backend.now());
            if backend.now().since(*since) >= REFUSED_FOR_MAX {
                *since = backend.now();
                if let Some(validation) = Validation::obstructed(backend.list(Validation::all), index, obstacle) {
                    backend.run(&validation_step(&validation, ValidationStep::Report)).await;
                }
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

/// The rows built so far and whether this step added to them, if there are more to do. The error is one that may last.
async fn step(
    backend: &dyn Backend,
    index: &str,
    owner: &str,
    rows_built: i64,
    pages: i64,
) -> Result<Option<(i64, bool)>, SqlError> {
    let statement = Statement {
        text: STEP.to_owned(),
        parameters: vec![Type::Text, Type::Text, Type::Int8, Type::Int8],
        results: None,
        declared: None,
    };
    let input = Input::Parameters(vec![Value::text(index), Value::text(owner), rows_built.into(), pages.into()]);
    // A rule on trial may ask for the time.
    let since_epoch = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
    let now = Timestamp::from_unix_micros(since_epoch.as_micros() as i64);
    let program = Program { now, ..Program::of(Call::new(Arc::new(statement), input)) };
    let (outcome, Some(view)) = (backend.run(&program).await, backend.view()) else { return Ok(None) };
    let obstacle = |refusal: &Refusal| {
        let error = errors::refused(refusal, &view.plan().placement, view.site(), |_| "the table".into());
        error.with_detail(format!("That keeps the rows of {owner} from being checked."))
    };
    let finished = match outcome {
        Outcome::Finished(finished) => finished,
        // The site is only busy, or another of its nodes may be doing better.
        Outcome::Unknown | Outcome::Refused(Refusal::Overloaded) => return Ok(None),
        Outcome::Refused(Refusal::Unreachable(site)) if site == view.site() => return Ok(None),
        Outcome::Refused(refusal) => return Err(obstacle(&refusal)),
    };
    let holders = view.plan().placement.audience(view.site());
    let absent_holder = finished.absent.into_iter().find(|site| holders.contains(site));
    let Ok(Report { answers, end, .. }) = encoding::decode(&finished.answer) else { return Ok(None) };
    match (end, answers.first().and_then(|answer| answer.rows.first()).map(|row| &row[..])) {
        (End::Failed(error), _) => Err(error),
        (_, Some([Value::Int(ALL_ROWS), _])) if let Some(site) = absent_holder => {
            Err(obstacle(&Refusal::Unreachable(site)))
        }
        (_, Some(&[Value::Int(rows), Value::Bool(advanced)])) => Ok(Some((rows, advanced))),
        _ => Ok(None),
    }
}
