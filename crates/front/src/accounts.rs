//! Finds what a user's password must be checked against.
//!
//! Nothing that a stranger sees tells a name that exists from one that does not: an unknown name waits as long, and
//! gets a salt that, like a real one, is the same at every node and every time. Only the founder, whose name is no
//! secret, is told apart, by not waiting.

use std::time::Duration;

use ring::hmac;
use tidemark_base::Position;
use tidemark_core::{Attempt, Freshness, ReadRequest};
use tidemark_sql::{NAME_BYTES_MAX, Role, Verifier};
use tidemark_value::Result;
use tokio::time::{Instant, sleep};

use crate::program::Identity;
use crate::{Backend, FrontConfig, errors};

/// How long a login waits for the present, so as to see a role that was changed a moment ago at another node or site.
/// After that it makes do with what this node has, since reads must go on in a partition.
const PRESENT_WAIT: Duration = Duration::from_secs(1);
const RETRY_INTERVAL: Duration = Duration::from_millis(10);

pub struct Accounts {
    founder: String,
    founder_verifier: Verifier,
    salts: hmac::Key,
}

pub struct Account {
    pub verifier: Verifier,
    /// Who the client is, if the password fits. None is the founder, and never a decoy.
    pub identity: Option<Identity>,
    /// Where the role was seen.
    pub position: Position,
}

impl Accounts {
    pub fn new(config: &FrontConfig) -> Self {
        // A key of its own, because strangers choose what it signs.
        let shared = hmac::Key::new(hmac::HMAC_SHA256, &config.shared_secret);
        let salts = hmac::Key::new(hmac::HMAC_SHA256, hmac::sign(&shared, b"tidemark login salts").as_ref());
        let founder_verifier = Verifier::new(&config.password, salt(&salts, &config.user));
        Self { founder: config.user.clone(), founder_verifier, salts }
    }

    pub async fn find(&self, user: &str, backend: &dyn Backend) -> Result<Account> {
        if user == self.founder {
            return Ok(Account { verifier: self.founder_verifier.clone(), identity: None, position: Position::MIN });
        }
        let (role, position) = look_up(&user[..user.floor_char_boundary(NAME_BYTES_MAX)], backend).await?;
        // No role has the serial 0, so even a proof for a decoy would give no rights.
        let Role { name, serial, verifier, .. } = role.filter(|role| role.can_log_in).unwrap_or_default();
        let verifier = verifier.unwrap_or_else(|| Verifier::decoy(salt(&self.salts, user)));
        Ok(Account { verifier, identity: Some(Identity { name, serial }), position })
    }
}

async fn look_up(name: &str, backend: &dyn Backend) -> Result<(Option<Role>, Position)> {
    let (began, deadline) = (backend.now(), Instant::now() + PRESENT_WAIT);

    loop {
        let max_lag = (Instant::now() < deadline).then_some(Duration::ZERO);
        let request = ReadRequest { began, freshness: Freshness { max_lag, after: None }, previous: Position::MIN };
        match backend.read(request, |access| Role::find(name, access)) {
            Some(Attempt::Answered(answer)) => return Ok((answer.value?, answer.position)),
            Some(Attempt::Wait(_)) if max_lag.is_some() => sleep(RETRY_INTERVAL).await,
            _ => return Err(errors::catching_up()),
        }
    }
}

fn salt(key: &hmac::Key, user: &str) -> [u8; 16] {
    *hmac::sign(key, user.as_bytes()).as_ref().first_chunk().expect("a tag has 32 bytes")
}
