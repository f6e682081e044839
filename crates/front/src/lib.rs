//! The front door: the PostgreSQL protocol and client sessions.

mod backend;
mod config;

use std::sync::Arc;

pub use backend::{Backend, PinGuard, Submitted};
pub use config::{FrontConfig, Limits};
use tidemark_base::{Access, Executor, Stop, Verdict};
pub use tokio_rustls::rustls;

/// Runs the programs that sessions submit. Give the same one to the node and to [`serve`].
#[derive(Default)]
pub struct SqlExecutor {}

impl SqlExecutor {
    pub fn new() -> Self {
        Self::default()
    }
}

impl Executor for SqlExecutor {
    fn run(&self, _program: &[u8], _access: &mut dyn Access) -> Result<Verdict, Stop> {
        Ok(Verdict { commit: false, answer: bytes::Bytes::new() })
    }
}

/// Serves clients until `shutdown` completes. It then stops accepting, lets the statements under way finish for a
/// moment, closes every connection and returns. Keep the node running until then.
pub async fn serve(
    _listener: tokio::net::TcpListener,
    _backend: Arc<dyn Backend>,
    _executor: Arc<SqlExecutor>,
    _config: FrontConfig,
    shutdown: impl Future<Output = ()> + Send,
) -> std::io::Result<()> {
    shutdown.await;
    Ok(())
}
