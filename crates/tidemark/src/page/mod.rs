//! The live page: a map of the plan with what the nodes say of themselves.
//!
//! It is a process of its own, so it outlives any node and can harm none. It asks the nodes only when a browser asks
//! it, and at most once a second however many do.
//!
//! | request | needs the key | answer |
//! | --- | --- | --- |
//! | `GET /`, and its script and style | no | the same for every cluster |
//! | `GET /api/plan` | yes | `plan --json`, with the picture |
//! | `GET /api/overview` | yes | [`overview::Overview`] |
//! | `GET /api/top` | yes | the tables of `tidemark top`. It logs in at every site, so a browser asks only when its user does |
//! | `POST /api/fault` | yes | once the [`faults::Fault`] is in force |

mod access;
mod background;
mod faults;
mod overview;
mod rates;
mod troubles;

use std::sync::Arc;

use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::routing::{get, post};
use axum::{Json, Router, middleware};
use serde_json::{Value, json};
use tokio::net::TcpListener;
use tokio::sync::Mutex;

pub use self::access::Access;
pub use self::background::{open_in_browser, start_in_background};
use self::faults::Fault;
use self::overview::{Overview, Watch};
use crate::local::Folder;
use crate::survey::Roster;

const ASSETS: [(&str, &str, &str); 7] = [
    ("/", "text/html; charset=utf-8", include_str!("assets/index.html")),
    ("/page.css", "text/css", include_str!("assets/page.css")),
    ("/page.js", "text/javascript", include_str!("assets/page.js")),
    ("/map.js", "text/javascript", include_str!("assets/map.js")),
    ("/grid.js", "text/javascript", include_str!("assets/grid.js")),
    ("/panels.js", "text/javascript", include_str!("assets/panels.js")),
    ("/text.js", "text/javascript", include_str!("assets/text.js")),
];

/// Faults can be injected only if `up` started the cluster, in `folder`.
pub async fn serve(
    listener: TcpListener,
    access: Access,
    roster: Roster,
    folder: Option<Folder>,
) -> anyhow::Result<()> {
    let (planned, access, roster) = (tidemark_plan::plan(&roster.cluster), Arc::new(access), Arc::new(roster));
    let mut plan = planned.to_json();
    (plan["picture"], plan["can_inject_faults"]) = (json!(planned.to_svg()), json!(folder.is_some()));
    let watch = Mutex::new(Watch::new(roster.clone(), planned, folder.clone()));
    let page = Arc::new(Page { plan, watch, roster, folder, listing: Mutex::default(), injecting: Mutex::default() });

    let mut router = Router::new()
        .route("/api/plan", get(async |State(page): State<Arc<Page>>| Json(page.plan.clone())))
        .route("/api/overview", get(overview))
        .route("/api/top", get(top))
        .route("/api/fault", post(inject))
        .route_layer(middleware::from_fn_with_state(access.clone(), access::check_key));
    for (path, kind, text) in ASSETS {
        router = router.route(path, get(async move || ([(header::CONTENT_TYPE, kind)], text)));
    }
    let router = router.layer(middleware::from_fn_with_state(access, access::check_origin));
    Ok(axum::serve(listener, router.with_state(page)).await?)
}

struct Page {
    plan: Value,
    watch: Mutex<Watch>,
    roster: Arc<Roster>,
    folder: Option<Folder>,
    listing: Mutex<()>,
    injecting: Mutex<()>,
}

async fn overview(State(page): State<Arc<Page>>) -> Json<Arc<Overview>> {
    Json(page.watch.lock().await.overview().await)
}

async fn top(State(page): State<Arc<Page>>) -> Json<Value> {
    let _turn = page.listing.lock().await;
    Json(crate::commands::top::tables(&page.roster).await)
}

async fn inject(State(page): State<Arc<Page>>, Json(fault): Json<Fault>) -> Result<String, (StatusCode, String)> {
    let Some(folder) = &page.folder else {
        return Err((StatusCode::FORBIDDEN, "faults are only for a cluster that `up` started".into()));
    };
    let _turn = page.injecting.lock().await;
    fault.inject(folder, &page.roster).await.map_err(|error| (StatusCode::BAD_REQUEST, format!("{error:#}")))
}
