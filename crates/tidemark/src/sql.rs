//! The little SQL that `up` and `demo` send, as any client would.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow};
use tidemark_harness::{Target, is_passing_refusal, open_socket};
use tokio_postgres::error::ErrorPosition;
use tokio_postgres::{Client, Config, NoTls, SimpleQueryMessage};

use crate::output::note;
use crate::source::Source;

/// How long to repeat a refused transaction. Many nodes on few cores can miss each other's heartbeats for a while.
pub const PATIENCE: Duration = Duration::from_secs(60);
const ALREADY_COMMITTED: &str = "55T05";

pub type Rows = Vec<Vec<String>>;

pub struct Connection(Client);

impl Connection {
    pub async fn open(dsn: &str) -> anyhow::Result<Self> {
        let Target { addresses, login } = Target::parse(dsn, Path::new(""))?;
        let mut config = Config::new();
        config.user(&login.user).password(&login.password).dbname(&login.database);
        let mut opened = Err(anyhow!("there is no host"));
        for address in &addresses {
            // The socket has settled TLS already.
            let connect = async { anyhow::Ok(config.connect_raw(open_socket(address, &login).await?, NoTls).await?) };
            opened = tokio::time::timeout(PATIENCE, connect).await.context("cannot connect")?;
            if opened.is_ok() {
                break;
            }
        }
        let (client, connection) = opened.context("cannot connect")?;
        tokio::spawn(connection);
        Ok(Self(client))
    }

    /// Sends one query string, once.
    pub async fn attempt(&self, sql: &str) -> Result<Rows, tokio_postgres::Error> {
        let rows = self.0.simple_query(sql).await?.into_iter().filter_map(|message| match message {
            SimpleQueryMessage::Row(row) => Some((0..row.len()).map(|at| row.get(at).unwrap_or("").into()).collect()),
            _ => None,
        });
        Ok(rows.collect())
    }

    /// Sends it again for as long as it is refused with no effect.
    pub async fn run(&self, sql: &str) -> Result<Rows, tokio_postgres::Error> {
        insist(|| self.attempt(sql)).await
    }

    /// The first column of the first row.
    pub async fn value(&self, sql: &str) -> anyhow::Result<String> {
        let rows = self.run(sql).await.with_context(|| format!("running `{sql}`"))?;
        rows.into_iter().flatten().next().with_context(|| format!("`{sql}` gave no row"))
    }

    /// Runs a whole file as one transaction, unless one with this request id has committed.
    pub async fn apply(&self, file: &Source, request_id: &str) -> anyhow::Result<()> {
        self.run(&format!("SET statement_timeout = {}", PATIENCE.as_millis())).await?;
        // An id needs a query, and a file with none has nothing to repeat.
        let is_query = |it: &tidemark_sql::Statement| it.command == tidemark_sql::Command::Engine;
        let naming = match tidemark_sql::split(&file.text) {
            Ok(statements) if !statements.iter().any(is_query) => String::new(),
            _ => format!("SET tidemark.request_id = '{request_id}'; "),
        };
        let text = format!("{naming}{}", file.text);
        let attempt = || self.attempt(&text);
        let Err(error) = insist(attempt).await else { return Ok(()) };
        let Some(refusal) = error.as_db_error() else { return Err(error).context(file.name.clone()) };
        if refusal.code().code() == ALREADY_COMMITTED {
            note!("warning: {} has been run before, at least to its first COMMIT, so it is not run again.", file.name);
            return Ok(());
        }
        let hint = refusal.hint().map_or(String::new(), |hint| format!(" {hint}"));
        let message = format!("{} ({}).{hint}", refusal.message(), refusal.code().code());
        Err(match refusal.position() {
            Some(&ErrorPosition::Original(place)) => {
                let before = file.text.chars().take((place as usize).saturating_sub(1 + naming.len()));
                file.error_at(1 + before.filter(|&letter| letter == '\n').count(), &message)
            }
            _ => anyhow!("{}: {message}", file.name),
        })
    }
}

/// Whether the transaction had no effect, and may succeed later.
pub fn is_refusal(error: &tokio_postgres::Error) -> bool {
    error.code().is_some_and(|state| is_passing_refusal(state.code()))
}

async fn insist<F: Future<Output = Result<Rows, tokio_postgres::Error>>>(attempt: impl Fn() -> F) -> F::Output {
    let start = Instant::now();
    loop {
        match attempt().await {
            Err(error) if is_refusal(&error) && start.elapsed() < PATIENCE => {
                tokio::time::sleep(Duration::from_millis(200)).await
            }
            outcome => return outcome,
        }
    }
}
