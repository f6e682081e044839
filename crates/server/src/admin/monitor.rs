//! What operators watch: `/metrics` for Prometheus, and `/activity` for the live page. Both are put together when
//! they are asked for, so a node that nobody watches only counts.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::{Duration, Instant};

use axum::Json;
use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use serde::{Deserialize, Serialize};
use tidemark_base::{Access, NodeId, Workload};
use tidemark_core::{Attempt, Budget, ReadRequest, Role, View};
use tidemark_front::{Tally, Traffic};
use tokio::sync::Mutex;

use super::metrics::Reading;
use super::recent_writes::Readings;
use super::{Admin, NodeStatus};
use crate::clock;
use crate::directory::Directory;
use crate::hot_rows::HotRows;

/// Anyone may ask for metrics, and each fresh reading interrupts the core thread.
const READING_AGE_MAX: Duration = Duration::from_millis(500);

pub struct Monitor {
    directory: Arc<Directory>,
    node: NodeId,
    tally: Arc<Tally>,
    hot_rows: Arc<HotRows>,
    metrics: Mutex<Option<(Instant, String)>>,
    pub(super) readings: Readings,
    /// In seconds since 1970, or 0.
    pub(super) last_backup: AtomicU64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Activity {
    pub status: NodeStatus,
    pub traffic: Traffic,
    /// Only at a leader, and only from the second or third time of asking.
    pub hot_rows: Vec<HotRow>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HotRow {
    /// Its table and key, such as `sailings (SGSIN, 7)`.
    pub row: String,
    pub writes_per_second: f64,
}

impl Monitor {
    pub fn new(directory: Arc<Directory>, node: NodeId, tally: Arc<Tally>, hot_rows: Arc<HotRows>) -> Self {
        Self {
            directory,
            node,
            tally,
            hot_rows,
            metrics: Mutex::default(),
            readings: Readings::default(),
            last_backup: 0.into(),
        }
    }

    pub(super) async fn keep_readings(&self) {
        self.readings.keep(|| self.tally.read(&self.directory.plan().placement)).await;
    }
}

pub async fn metrics(State(admin): State<Arc<Admin>>) -> impl IntoResponse {
    let Monitor { directory, node, tally, metrics, .. } = &admin.monitor;
    let mut latest = metrics.lock().await;
    let text = match latest.as_ref().filter(|(made, _)| made.elapsed() < READING_AGE_MAX) {
        Some((_, text)) => text.clone(),
        None => {
            let (status, plan) = (admin.status().await, directory.plan());
            let (traffic, statements) = (tally.read(&plan.placement), admin.clients.statements_by_kind());
            let reading = Reading { traffic, statements, plan, node: *node, status };
            latest.insert((Instant::now(), reading.into_text())).1.clone()
        }
    };
    ([(header::CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")], text)
}

pub async fn activity(State(admin): State<Arc<Admin>>) -> Json<Activity> {
    let (monitor, status) = (&admin.monitor, admin.status().await);
    let view = admin.views.borrow().clone().filter(|_| status.core.role == Role::Leader);
    let hot_rows = view.map_or_else(Vec::new, |view| name_hot_rows(&view, &monitor.hot_rows));
    Json(Activity { status, traffic: monitor.tally.read(&monitor.directory.plan().placement), hot_rows })
}

fn name_hot_rows(view: &View, hot_rows: &HotRows) -> Vec<HotRow> {
    let rates = hot_rows.read();
    let named = read_catalog(view, |access| {
        let name = |(key, rate): &(bytes::Bytes, f64)| HotRow {
            row: tidemark_sql::describe_key(key, access),
            writes_per_second: *rate,
        };
        rates.iter().map(name).collect()
    });
    named.unwrap_or_default()
}

/// `None` if the view cannot be read at once.
pub(super) fn read_catalog<T>(view: &View, mut read: impl FnMut(&mut dyn Access) -> T) -> Option<T> {
    let now = clock::now();
    let request = ReadRequest {
        began: now,
        freshness: Default::default(),
        previous: tidemark_base::Position::MIN,
        workload: Workload::Read,
    };
    match view.read(now, request, Budget { units: u64::MAX, interrupted: &|| false, sender: None }, &mut |access| {
        Ok(read(access))
    }) {
        Attempt::Answered(answer) => Some(answer.value),
        Attempt::Wait(..) | Attempt::Refused(_) => None,
    }
}
