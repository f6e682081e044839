//! Accepts connections, and takes each through its login to a session.
//!
//! Until it has logged in, a connection counts against the [`ConnectionLimiter`], whose capacity is whatever the sessions
//! leave of the node's limit on connections. So no terminal of a crowd that the node can hold is evicted.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use socket2::{SockRef, TcpKeepalive};
use tidemark_base::{Position, Workload};
use tidemark_core::{Attempt, Freshness, Outcome, ReadRequest, Refusal};
use tidemark_executor::{Identity, Program};
use tidemark_session::{Location, Login, Watch};
use tidemark_sql::DATABASE_NAME;
use tidemark_sql::setting::{LOG_MIN_DURATION, LOG_STATEMENT, only_for_administrators};
use tidemark_value::{SqlError, sqlstate};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::accounts::Account;
use crate::connection::run_session;
use crate::counter_teller::tell_of_counters;
use crate::index_builder::build_indexes;
use crate::looks::next_look;
use crate::protocol::login::Greeting;
use crate::protocol::{Hangup, Socket};
use crate::registry::{Caller, Full, Registration};
use crate::schema_cleanup::clean_up_schema;
use crate::settings::{Settings, prefers_leader};
use crate::shared::Front;
use crate::surveyor::survey_foreign_keys;
use crate::tally::LoginOutcome;
use crate::unauthenticated::{ConnectionLimiter, LogThrottle, Metered, Origin, PendingConnection};
use crate::validation_lease::end_abandoned_validations;
use crate::{AUDIT, Backend, FrontConfig, SqlExecutor, errors};

/// Connections beyond the limit that are still accepted, to take a cancel request or to explain the refusal.
const SPARE_CONNECTIONS: usize = 64;
const FOUNDER_CONNECTIONS: usize = 8;
/// Evicted connections that have yet to close. Beyond this, newcomers wait for them.
const LEAVING_MAX: usize = 16;
/// How long a login waits for the node to catch up, before the client is sent on to its next host.
const CATCH_UP_WAIT: Duration = Duration::from_millis(250);
const CUT_OFF_LAG_MIN: Duration = Duration::from_secs(1);
const LOGGED_NAME_LETTERS_MAX: usize = 63;
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);
const SHUTDOWN_GRACE: Duration = Duration::from_secs(3);
/// A terminal that loses power does not close its connection. This finds it out in two minutes.
const KEEPALIVE: TcpKeepalive =
    TcpKeepalive::new().with_time(Duration::from_secs(60)).with_interval(Duration::from_secs(10)).with_retries(6);

/// Serves clients until `shutdown` completes. It then stops accepting, lets the statements under way finish for a
/// moment, closes every connection and returns. Keep the node running until then.
pub async fn serve(
    listener: TcpListener,
    backend: Arc<dyn Backend>,
    executor: Arc<SqlExecutor>,
    config: FrontConfig,
    shutdown: impl Future<Output = ()> + Send,
) -> io::Result<()> {
    let front = Arc::new(Front::new(backend, executor, config));
    // It ends when the set is dropped.
    let mut background = JoinSet::new();
    background.spawn(build_indexes(front.backend.clone(), front.new_index.clone(), front.registry.clone()));
    background.spawn(clean_up_schema(front.backend.clone()));
    background.spawn(survey_foreign_keys(front.backend.clone()));
    background.spawn(tell_of_counters(front.backend.clone()));
    background.spawn(crate::claim_expiry::expire_claims(front.backend.clone()));
    background.spawn(crate::herald::wake_listeners(front.clone()));
    background.spawn(crate::sweeper::sweep_notifications(front.backend.clone()));
    background.spawn(crate::sweeper::sweep_rooms(front.backend.clone()));
    background.spawn(crate::sweeper::sweep_holders(front.backend.clone()));
    background.spawn(end_abandoned_validations(front.backend.clone()));
    background.spawn(close_sessions_while_not_serving(front.clone()));
    background.spawn(stop_dropped_roles(front.clone()));
    let mut connections = JoinSet::new();
    let capacity = front.limits.connections_max + SPARE_CONNECTIONS;
    let limiter = ConnectionLimiter::new("client", capacity);
    let accept_warning = LogThrottle::default();
    tokio::pin!(shutdown);
    loop {
        let has_room = connections.len() < capacity + LEAVING_MAX;
        tokio::select! {
            () = &mut shutdown => break,
            Some(_) = connections.join_next() => {}
            accepted = listener.accept(), if has_room => match accepted {
                Ok((stream, address)) => {
                    limiter.resize(capacity - front.registry.count());
                    let (own, pending) = (front.clone(), Arc::new(limiter.admit(address.ip().into())));
                    front.threads.spawn(&mut connections, stream, move |stream| connect(own, pending, stream, address));
                }
                // Most likely out of file descriptors, which passes when some connection ends.
                Err(error) => {
                    if accept_warning.is_due() {
                        tracing::warn!(%error, "cannot accept a client");
                    }
                    tokio::time::sleep(ACCEPT_PAUSE).await;
                }
            },
        }
    }
    drop(listener);
    front.registry.close_all().await;
    let _ = timeout(SHUTDOWN_GRACE, async { while connections.join_next().await.is_some() {} }).await;
    connections.shutdown().await;
    Ok(())
}

/// A node whose store is being rebuilt answers nothing, perhaps for many minutes. Its clients should try their next host.
async fn close_sessions_while_not_serving(front: Arc<Front>) {
    loop {
        next_look(CATCH_UP_WAIT).await;
        if front.backend.view().is_none() {
            front.registry.close_present().await;
        }
    }
}

/// A dropped role's next statement is refused anyway. This ends its connections, which may hold locks and memory.
async fn stop_dropped_roles(front: Arc<Front>) {
    let (mut checked, mut checked_roles) = (None, Vec::new());
    loop {
        next_look(CATCH_UP_WAIT).await;
        let Some(view) = front.backend.view() else { continue };
        let roles = front.registry.roles();
        // A login that began before its role was dropped may have ended since the last look.
        let serials = Vec::from_iter(roles.iter().map(|role| role.serial));
        if serials == checked_roles && checked.as_ref().is_some_and(|version| view.has_schema_version(version)) {
            continue;
        }
        let dropped = front.backend.read_newest(|access| {
            let found = roles.iter().map(|role| Ok(role.role(access)?.is_none().then_some(role.serial)));
            found.filter_map(Result::transpose).collect()
        });
        if let Some((dropped, position)) = dropped {
            front.registry.revoke(&dropped);
            (checked, checked_roles) = (view.schema_version(position), serials);
        }
    }
}

async fn connect(front: Arc<Front>, pending: Arc<PendingConnection>, stream: TcpStream, address: SocketAddr) {
    let _ = stream.set_nodelay(true);
    let _ = SockRef::from(&stream).set_tcp_keepalive(&KEEPALIVE);
    let mut socket = Socket::new(Metered::new(stream, &pending), &front.sessions.memory.read);
    // Boxed, so that the many idle connections do not each keep room for a login.
    match Box::pin(admit(&front, &mut socket, pending, address)).await {
        Ok((login, registration)) => run_session(front, socket, registration, login).await,
        Err(hangup) => socket.hang_up(hangup).await,
    }
}

async fn admit(
    front: &Front,
    socket: &mut Socket,
    pending: Arc<PendingConnection>,
    address: SocketAddr,
) -> Result<(Login, Registration), Hangup> {
    let login = pin!(timeout(front.limits.login_time_max, log_in(front, socket, pending.origin(), address)));
    let Some(login) = pending.unless_evicted(login).await else {
        front.tally.count_login(LoginOutcome::Evicted);
        return Err(too_many_clients());
    };
    login.unwrap_or(Err(Hangup::Quiet))
}

async fn log_in(
    front: &Front,
    socket: &mut Socket,
    origin: Origin,
    address: SocketAddr,
) -> Result<(Login, Registration), Hangup> {
    let tls = front.gate.tls();
    let (parameters, certificate) = match front.gate.greet(socket, tls.as_deref(), origin).await? {
        Greeting::Startup(parameters, certificate) => (parameters, certificate),
        Greeting::Cancel(key) => {
            front.registry.cancel(key);
            return Err(Hangup::Quiet);
        }
    };
    if front.registry.count() >= front.limits.connections_max {
        return Err(refuse_as_full(front));
    }
    // libpq goes on to its next host only if it is refused before it has been asked for a password.
    if prefers_leader(&parameters)? && front.redirection.sends_on(&parameters, &*front.backend).await {
        return Err(errors::not_leading().into());
    }
    let mut views = front.backend.views().clone();
    let _ = timeout(CATCH_UP_WAIT, views.wait_for(Option::is_some)).await;
    let (plan, site) =
        views.borrow().as_ref().map(|view| (view.plan().clone(), view.site())).ok_or_else(errors::catching_up)?;
    let user = parameters.get("user").cloned().unwrap_or_default();
    let Account {
        verifier,
        identity,
        position,
        workload,
        is_confined,
        is_administrator,
        may_work_here,
        connections_max,
        statement_time_max,
        settings: of_role,
    } = front.accounts.find(&user, origin, &*front.backend).await?;
    // Boxed, so that a connection that says nothing holds little.
    let proof = Box::pin(front.gate.authenticate(socket, tls.as_deref(), origin, &user, verifier)).await;
    if matches!(&proof, Err(Hangup::Fatal(error)) if error.code == sqlstate::INVALID_PASSWORD) {
        note_wrong_password(front, origin, &user);
    }
    proof?;
    front.accounts.note_proved(&user, origin);
    let refuse = |code, message: String| {
        tracing::warn!(target: AUDIT, %origin, user, "a login is refused: {message}");
        Hangup::from(SqlError::new(code, message))
    };
    let lacks_certificate = tls.is_some_and(|tls| !tls.admits_administrator(&user, certificate.as_deref()));
    if is_administrator && lacks_certificate {
        // It must not be told that it is authenticated.
        socket.output.clear();
        let message = format!("administrator \"{user}\" needs its own client certificate: give sslcert and sslkey");
        return Err(refuse(sqlstate::INVALID_AUTHORIZATION_SPECIFICATION, message));
    }
    if !may_work_here {
        let message = format!("role \"{user}\" may not log in at {}", plan.placement.site_name(site));
        return Err(refuse(sqlstate::INVALID_AUTHORIZATION_SPECIFICATION, message));
    }
    check_database(&parameters)?;
    let mut settings = first_settings(
        Settings::inherited(&of_role, &plan.settings)?,
        &parameters,
        statement_time_max,
        is_administrator,
    )?;
    if Box::pin(is_cut_off(&*front.backend)).await {
        settings.report_as_standby().inspect_err(|_| socket.output.clear())?;
    }
    let identity = identity.map(|it| Arc::new(Identity { lacks_certificate: lacks_certificate.then_some(true), ..it }));
    let for_node = connections_max_for(front, workload, identity.is_none());
    let watch = Arc::<Watch>::default();
    let caller = Caller { user: user.clone(), address, logged_in: front.backend.now(), watch: watch.clone() };
    let registration =
        front.registry.register(caller, for_node, identity.clone(), connections_max).map_err(|full| match full {
            Full::Node => refuse_as_full(front),
            Full::Role => refuse(sqlstate::TOO_MANY_CONNECTIONS, format!("too many connections for role \"{user}\"")),
        })?;
    front.tally.count_login(LoginOutcome::Accepted);
    tracing::info!(target: AUDIT, %origin, user, process_id = registration.process_id(), "logged in");
    Ok((
        Login { user, identity, position, workload, is_confined, settings, location: Location { plan, site }, watch },
        registration,
    ))
}

fn note_wrong_password(front: &Front, origin: Origin, user: &str) {
    front.tally.count_login(LoginOutcome::WrongPassword);
    if front.wrong_password_warning.is_due() {
        // The name is the caller's own text.
        let user: String = user.chars().take(LOGGED_NAME_LETTERS_MAX).collect();
        tracing::warn!(target: AUDIT, %origin, ?user, "a wrong password or an unknown user; tidemark_logins_total counts them all");
    }
}

fn check_database(parameters: &BTreeMap<String, String>) -> Result<(), Hangup> {
    // A tool that takes another name for a scratch database would empty the real one.
    if let Some(name) = parameters.get("database").filter(|name| !name.is_empty() && *name != DATABASE_NAME) {
        let error = SqlError::new(sqlstate::INVALID_CATALOG_NAME, format!("database \"{name}\" does not exist"));
        return Err(error.with_hint(format!("There is one database, {DATABASE_NAME}.")).into());
    }
    Ok(())
}

fn first_settings(
    inherited: Settings,
    parameters: &BTreeMap<String, String>,
    statement_time_max: Option<Duration>,
    is_administrator: bool,
) -> Result<Settings, SqlError> {
    let (kinds, duration) = (inherited.logged_kinds, inherited.logged_duration);
    match inherited.at_startup(parameters, statement_time_max)? {
        settings if is_administrator => Ok(settings),
        settings if settings.logged_kinds != kinds => Err(only_for_administrators(LOG_STATEMENT)),
        settings if settings.logged_duration != duration => Err(only_for_administrators(LOG_MIN_DURATION)),
        settings => Ok(settings),
    }
}

/// How many connections the node may have, with this one.
fn connections_max_for(front: &Front, workload: Workload, is_founder: bool) -> usize {
    // Readers cannot take the last eighth of the connections, so a writer can always log in.
    let kept_for_writers = if workload == Workload::Read { front.limits.connections_max / 8 } else { 0 };
    // And no role can take the last few, so the founder can log in to drop it.
    let kept_for_founder = if is_founder { 0 } else { front.limits.connections_max / 64 };
    front.limits.connections_max - kept_for_writers.max(kept_for_founder.min(FOUNDER_CONNECTIONS))
}

/// Whether the node refuses writes for want of its site's majority. Only one whose view is old is asked.
async fn is_cut_off(backend: &dyn Backend) -> bool {
    let request = ReadRequest {
        began: backend.now(),
        freshness: Freshness::default(),
        previous: Position::MIN,
        workload: Workload::Read,
    };
    let is_fresh =
        matches!(backend.read(request, |_| Ok(())), Some(Attempt::Answered(answer)) if answer.lag < CUT_OFF_LAG_MIN);
    !is_fresh
        && matches!(
            timeout(CATCH_UP_WAIT, backend.run(&Program::empty())).await,
            Ok(Outcome::Refused(Refusal::Unreachable(_)))
        )
}

fn refuse_as_full(front: &Front) -> Hangup {
    front.tally.count_login(LoginOutcome::NodeFull);
    if front.full_warning.is_due() {
        let limit = front.limits.connections_max;
        tracing::warn!(limit, "refusing clients; more need a larger --memory-mib, or a higher limit on open files");
    }
    too_many_clients()
}

fn too_many_clients() -> Hangup {
    SqlError::new(sqlstate::TOO_MANY_CONNECTIONS, "sorry, too many clients already").into()
}
