//! Accepts connections, and takes each through its login to a session.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use socket2::{SockRef, TcpKeepalive};
use tidemark_value::{SqlError, sqlstate};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::accounts::Account;
use crate::index_builder::build_indexes;
use crate::protocol::login::Greeting;
use crate::protocol::{Hangup, Socket};
use crate::registry::Registration;
use crate::session::{Login, Session};
use crate::settings::Settings;
use crate::shared::Front;
use crate::trial::end_abandoned_trials;
use crate::{Backend, FrontConfig, SqlExecutor, errors};

/// Connections beyond the limit that are still accepted, to take a cancel request or to explain the refusal.
const SPARE_CONNECTIONS: usize = 64;
/// How long a login waits for the node to catch up, before the client is sent on to its next host.
const CATCH_UP_WAIT: Duration = Duration::from_millis(250);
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
    background.spawn(build_indexes(front.backend.clone()));
    background.spawn(end_abandoned_trials(front.backend.clone()));
    let mut connections = JoinSet::new();
    tokio::pin!(shutdown);
    loop {
        let has_room = connections.len() < front.limits.connections_max + SPARE_CONNECTIONS;
        tokio::select! {
            () = &mut shutdown => break,
            Some(_) = connections.join_next() => {}
            accepted = listener.accept(), if has_room => match accepted {
                Ok((stream, _)) => drop(connections.spawn(connect(front.clone(), front.registry.register(), stream))),
                // Most likely out of file descriptors, which passes when some connection ends.
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a client");
                    tokio::time::sleep(ACCEPT_PAUSE).await;
                }
            },
        }
    }
    drop(listener);
    front.registry.close_all();
    let _ = timeout(SHUTDOWN_GRACE, async { while connections.join_next().await.is_some() {} }).await;
    connections.shutdown().await;
    Ok(())
}

async fn connect(front: Arc<Front>, registration: Registration, stream: TcpStream) {
    let _ = stream.set_nodelay(true);
    let _ = SockRef::from(&stream).set_tcp_keepalive(&KEEPALIVE);
    let mut socket = Socket::new(stream, &front.memory);
    // Boxed, so that the many idle connections do not each keep room for a login.
    let login = Box::pin(timeout(front.limits.login_time_max, log_in(&front, &mut socket))).await;
    match login.unwrap_or(Err(Hangup::Quiet)) {
        Ok(login) => Session::new(front, socket, registration, login).run().await,
        Err(hangup) => socket.hang_up(hangup).await,
    }
}

async fn log_in(front: &Front, socket: &mut Socket) -> Result<Login, Hangup> {
    let parameters = match front.gate.greet(socket).await? {
        Greeting::Startup(parameters) => parameters,
        Greeting::Cancel(key) => {
            front.registry.cancel(key);
            return Err(Hangup::Quiet);
        }
    };
    if front.registry.count() > front.limits.connections_max {
        return Err(SqlError::new(sqlstate::TOO_MANY_CONNECTIONS, "sorry, too many clients already").into());
    }
    let mut views = front.backend.views().clone();
    let _ = timeout(CATCH_UP_WAIT, views.wait_for(Option::is_some)).await;
    let (plan, site) =
        views.borrow().as_ref().map(|view| (view.plan().clone(), view.site())).ok_or_else(errors::catching_up)?;
    let user = parameters.get("user").cloned().unwrap_or_default();
    let Account { verifier, identity, position } = front.accounts.find(&user, &*front.backend).await?;
    front.gate.authenticate(socket, &user, verifier).await?;
    Ok(Login {
        user,
        identity: identity.map(Arc::new),
        position,
        settings: Settings::at_startup(&parameters)?,
        plan,
        site,
    })
}
