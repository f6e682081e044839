//! The node's side of the admin interface.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant, UNIX_EPOCH};

use axum::extract::{Request, State};
use axum::http::{HeaderMap, Method, StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::Response;
use axum::routing::{get, post};
use axum::{Extension, Json, Router};
use hyper::server::conn::http1;
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use tidemark_base::{Format, Formats};
use tidemark_core::{CheckRequest, Input, View};
use tidemark_front::{AUDIT, Connections, LogThrottle};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio_rustls::TlsAcceptor;

use super::{Monitor, monitor, plans};
use crate::config::Config;
use crate::mailbox::{Event, Mailbox};
use crate::peer::Injector;
use crate::recorder::Recorder;
use crate::scrub::Scrubber;
use crate::secrets::{NodeSecrets, TokenDigest};
use crate::tls::{Certificates, Stream};
use crate::{DiskStatus, Faults, NodeStatus, Release, limited_port};

const CONNECTIONS_MAX: usize = 64;
const REQUEST_TIME_MAX: Duration = Duration::from_secs(10);

pub struct Admin {
    pub config: Arc<Config>,
    pub may_leave_loopback: bool,
    pub tls: Option<Arc<Certificates>>,
    pub mailbox: Arc<Mailbox>,
    pub injector: Arc<Injector>,
    pub views: watch::Receiver<Option<Arc<View>>>,
    pub disk: watch::Receiver<DiskStatus>,
    pub backup: Arc<crate::backup::Backup>,
    pub scrubber: Arc<Scrubber>,
    pub clients: Connections,
    pub stopping: watch::Receiver<bool>,
    pub release: Release<'static>,
    pub started: Instant,
    pub monitor: Monitor,
    pub recorder: Arc<Recorder>,
    pub memory_budget_bytes: u64,
    pub wrong_token_warning: LogThrottle,
}

pub(super) type Rejection = (StatusCode, String);

impl Admin {
    pub async fn serve(self, listener: TcpListener) {
        let tls = self.tls.clone();
        let admin = Arc::new(self);
        let watched = admin.clone();
        tokio::spawn(async move { watched.monitor.keep_readings().await });
        let router = Router::new()
            .route("/status", get(status))
            .route("/activity", get(monitor::activity))
            .route("/recent", get(async |State(admin): State<Arc<Admin>>| admin.recorder.table()))
            .route("/log", get(async || crate::recent_log::text()))
            .route("/backup", post(note_backup))
            .route("/resume-backup", post(async |State(admin): State<Arc<Admin>>| admin.backup.resume()))
            .route("/check", post(start_check))
            .route("/plan", get(plans::get).post(plans::begin_change))
            .route("/suspend", post(suspend))
            .route("/resume", post(resume))
            .route("/upgrade", post(upgrade))
            .route("/retire", post(plans::retire))
            .route("/prepare-loss", post(plans::prepare_loss))
            .route("/appoint", post(plans::appoint))
            .route("/faults", get(faults).put(set_faults))
            .route_layer(middleware::from_fn_with_state(admin.clone(), authorize))
            .route("/health", get(async || "ok\n"))
            .route("/metrics", get(monitor::metrics))
            .route("/ready", get(ready));
        let router = router.with_state(admin);
        // `axum::serve` takes any number of connections, and keeps them for ever.
        limited_port::serve(listener, "admin", CONNECTIONS_MAX, |stream, address| {
            let acceptor = tls.as_ref().map(|tls| tls.current().operators.clone());
            let request = answer_one_request(stream, acceptor, router.clone().layer(Extension(address)));
            // A caller that fails or dawdles concerns nobody else.
            async move { drop(tokio::time::timeout(REQUEST_TIME_MAX, request).await) }
        })
        .await;
    }

    pub(super) async fn status(&self) -> NodeStatus {
        let (core, peers) = self.mailbox.status().await;
        NodeStatus {
            core,
            pid: std::process::id(),
            version: self.release.version.into(),
            commit: Some(self.release.commit.into()),
            certificates: self.tls.as_ref().map(|tls| tls.current().expiries),
            rotation: self.config.secrets.current().rotation.clone(),
            memory_budget_bytes: self.memory_budget_bytes,
            last_backup: self.monitor.last_backup.load(Ordering::Relaxed),
            backup: self.backup.status(),
            uptime_seconds: self.started.elapsed().as_secs(),
            client_connections: self.clients.count(),
            peers,
            recent_writes: self.monitor.readings.recent(),
            failed_indexes: self.clients.failed_indexes(),
            disk: *self.disk.borrow(),
            scrub: self.scrubber.status(),
            stalls: self.recorder.stalls().into_iter().map(|(cause, count)| (cause.name().to_owned(), count)).collect(),
        }
    }
}

async fn answer_one_request(stream: TcpStream, tls: Option<TlsAcceptor>, router: Router) -> anyhow::Result<()> {
    let stream: Box<dyn Stream> = match tls {
        Some(acceptor) => Box::new(acceptor.accept(stream).await?),
        None => Box::new(stream),
    };
    let service = TowerToHyperService::new(router);
    Ok(http1::Builder::new().keep_alive(false).serve_connection(TokioIo::new(stream), service).await?)
}

pub(super) fn token_in(headers: &HeaderMap) -> Option<&[u8]> {
    headers.get(header::AUTHORIZATION)?.as_bytes().strip_prefix(b"Bearer ")
}

/// What changes anything goes into the audit log.
async fn authorize(
    State(admin): State<Arc<Admin>>,
    Extension(address): Extension<SocketAddr>,
    request: Request,
    next: Next,
) -> Result<Response, Rejection> {
    let token = token_in(request.headers());
    let (name, wanted): (_, fn(&NodeSecrets) -> Option<&TokenDigest>) = match *request.method() {
        Method::GET | Method::HEAD => ("admin_token", |it| Some(&it.admin_token_sha256)),
        Method::POST
            if matches!(
                request.uri().path(),
                "/check" | "/backup" | "/resume-backup" | "/appoint" | "/prepare-loss"
            ) =>
        {
            ("admin_token", |it| Some(&it.admin_token_sha256))
        }
        Method::POST if matches!(request.uri().path(), "/plan" | "/retire" | "/suspend" | "/resume" | "/upgrade") => {
            ("placement_token", |it| it.placement_token_sha256.as_ref())
        }
        _ => ("fault_token", |it| it.fault_token_sha256.as_ref()),
    };
    let origin = address.ip().to_canonical();
    if !token
        .is_some_and(|token| admin.config.secrets.current().accepted().filter_map(wanted).any(|it| it.matches(token)))
    {
        if admin.wrong_token_warning.is_due() {
            tracing::warn!(target: AUDIT, %origin, "a call to the admin port lacks the {name}");
        }
        let advice = format!("send `Authorization: Bearer` with the {name} from the secrets file\n");
        return Err((StatusCode::UNAUTHORIZED, advice));
    }
    let command = (!request.method().is_safe()).then(|| format!("{} {}", request.method(), request.uri().path()));
    let response = next.run(request).await;
    if let Some(command) = command {
        let status = response.status().as_u16();
        tracing::info!(target: AUDIT, %origin, credential = name, command, status, "an operator's command");
    }
    Ok(response)
}

async fn ready(State(admin): State<Arc<Admin>>) -> (StatusCode, String) {
    if *admin.stopping.borrow() {
        return (StatusCode::SERVICE_UNAVAILABLE, "stopping\n".into());
    }
    if admin.disk.borrow().full {
        return (StatusCode::SERVICE_UNAVAILABLE, "disk full\n".into());
    }
    if admin.views.borrow().is_some() {
        return (StatusCode::OK, "ready\n".into());
    }
    let advice = admin.mailbox.status().await.0.advice;
    (StatusCode::SERVICE_UNAVAILABLE, format!("{}\n", advice.as_deref().unwrap_or("catching up")))
}

async fn status(State(admin): State<Arc<Admin>>) -> Json<NodeStatus> {
    Json(admin.status().await)
}

/// Only a leader acts on it. The caller follows the check in `/status`.
async fn start_check(State(admin): State<Arc<Admin>>, Json(request): Json<CheckRequest>) -> StatusCode {
    admin.mailbox.post(Event::Input(Input::Check(request)));
    StatusCode::ACCEPTED
}

async fn note_backup(State(admin): State<Arc<Admin>>) {
    admin.monitor.last_backup.store(UNIX_EPOCH.elapsed().unwrap_or_default().as_secs(), Ordering::Relaxed);
}

/// Only a leader acts on it, and only while that site is silent. `/status` shows whether it has.
async fn suspend(State(admin): State<Arc<Admin>>, Json(name): Json<String>) -> Result<StatusCode, Rejection> {
    let view = admin.views.borrow().clone().ok_or((StatusCode::SERVICE_UNAVAILABLE, "catching up\n".into()))?;
    let site =
        view.plan().placement.site_named(&name).ok_or((StatusCode::BAD_REQUEST, "there is no such site\n".into()))?;
    admin.mailbox.post(Event::Input(Input::Suspend(site)));
    Ok(StatusCode::ACCEPTED)
}

async fn resume(State(admin): State<Arc<Admin>>) -> StatusCode {
    admin.mailbox.post(Event::Input(Input::Resume));
    StatusCode::ACCEPTED
}

/// Only the leader of an admin site acts on it. `/status` shows the format in force.
async fn upgrade(State(admin): State<Arc<Admin>>, Json(format): Json<Format>) -> Result<StatusCode, Rejection> {
    if format > Formats::KNOWN.newest {
        return Err((StatusCode::BAD_REQUEST, format!("this node's program does not know {format}\n")));
    }
    admin.mailbox.post(Event::Input(Input::Upgrade(format)));
    Ok(StatusCode::ACCEPTED)
}

async fn faults(State(admin): State<Arc<Admin>>) -> Json<Faults> {
    Json(admin.injector.faults())
}

async fn set_faults(State(admin): State<Arc<Admin>>, Json(faults): Json<Faults>) -> Result<(), Rejection> {
    admin.injector.set(faults).await.map_err(|error| (StatusCode::BAD_REQUEST, format!("{error:#}\n")))
}
