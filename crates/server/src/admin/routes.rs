//! The node's side of the admin interface.

use std::sync::Arc;
use std::time::Instant;

use axum::extract::{Request, State};
use axum::http::{StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::Response;
use axum::routing::get;
use axum::{Json, Router};
use subtle::ConstantTimeEq;
use tidemark_core::View;
use tokio::net::TcpListener;
use tokio::sync::watch;

use crate::mailbox::Mailbox;
use crate::peer::Injector;
use crate::{DiskStatus, Faults, NodeStatus};

pub struct Admin {
    pub token: String,
    pub mailbox: Arc<Mailbox>,
    pub injector: Arc<Injector>,
    pub views: watch::Receiver<Option<Arc<View>>>,
    pub disk: watch::Receiver<DiskStatus>,
    pub client_connections: Box<dyn Fn() -> usize + Send + Sync>,
    pub stopping: watch::Receiver<bool>,
    pub started: Instant,
}

type Rejection = (StatusCode, String);

impl Admin {
    pub async fn serve(self, listener: TcpListener) -> std::io::Result<()> {
        let admin = Arc::new(self);
        let router = Router::new()
            .route("/status", get(status))
            .route("/faults", get(faults).put(set_faults))
            .route_layer(middleware::from_fn_with_state(admin.clone(), authorize))
            .route("/health", get(async || "ok\n"))
            .route("/ready", get(ready));
        axum::serve(listener, router.with_state(admin)).await
    }
}

async fn authorize(State(admin): State<Arc<Admin>>, request: Request, next: Next) -> Result<Response, Rejection> {
    let token =
        request.headers().get(header::AUTHORIZATION).and_then(|value| value.as_bytes().strip_prefix(b"Bearer "));
    if !token.is_some_and(|token| token.ct_eq(admin.token.as_bytes()).into()) {
        let advice = "send `Authorization: Bearer` with the admin_token from the secrets file\n";
        return Err((StatusCode::UNAUTHORIZED, advice.into()));
    }
    Ok(next.run(request).await)
}

async fn ready(State(admin): State<Arc<Admin>>) -> (StatusCode, &'static str) {
    if *admin.stopping.borrow() {
        return (StatusCode::SERVICE_UNAVAILABLE, "stopping\n");
    }
    match admin.views.borrow().is_some() {
        true => (StatusCode::OK, "ready\n"),
        false => (StatusCode::SERVICE_UNAVAILABLE, "catching up\n"),
    }
}

async fn status(State(admin): State<Arc<Admin>>) -> Json<NodeStatus> {
    let (core, peers) = admin.mailbox.status().await;
    Json(NodeStatus {
        core,
        pid: std::process::id(),
        uptime_seconds: admin.started.elapsed().as_secs(),
        client_connections: (admin.client_connections)(),
        peers,
        disk: *admin.disk.borrow(),
    })
}

async fn faults(State(admin): State<Arc<Admin>>) -> Json<Faults> {
    Json(admin.injector.faults())
}

async fn set_faults(State(admin): State<Arc<Admin>>, Json(faults): Json<Faults>) -> Result<(), Rejection> {
    admin.injector.set(faults).await.map_err(|error| (StatusCode::BAD_REQUEST, format!("{error:#}\n")))
}
