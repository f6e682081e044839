//! Finds what a user's password must be checked against.
//!
//! Nothing that a caller sees tells a name that exists from one that does not: an unknown name waits as long, and
//! gets a salt that, like a real one, is the same at every node and every time. The founder needs nothing from the
//! catalog, and is spared the wait at this machine and wherever its password has been proved before.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use parking_lot::Mutex;
use ring::hmac;
use tidemark_base::{Access, Position, Workload};
use tidemark_core::{Attempt, Freshness, ReadRequest};
use tidemark_sql::{Group, NAME_BYTES_MAX, Rights, Role, Verifier};
use tidemark_value::Result;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::unauthenticated::Origin;
use crate::{Backend, FrontConfig, LoginSecrets, errors};
use tidemark_executor::Identity;

/// How long a login waits for the present, so as to see a role that was changed a moment ago at another node or site.
/// After that it makes do with what this node has, since reads must go on in a partition.
const PRESENT_WAIT: Duration = Duration::from_secs(1);
const RETRY_INTERVAL: Duration = Duration::from_millis(10);
const FOUNDER_ORIGINS_MAX: usize = 65_536;

pub struct Accounts {
    founder: String,
    secrets: watch::Receiver<LoginSecrets>,
    founder_origins: Mutex<BTreeSet<Origin>>,
}

pub struct Account {
    pub verifier: Verifier,
    /// Who the client is, if the password fits. None is the founder, and never a decoy.
    pub identity: Option<Identity>,
    /// Where the role was seen.
    pub position: Position,
    /// [`Workload::Write`] only if the role may write.
    pub workload: Workload,
    /// See [`tidemark_session::Login::is_confined`].
    pub is_confined: bool,
    pub is_administrator: bool,
    pub may_work_here: bool,
    pub connections_max: Option<u32>,
    pub statement_time_max: Option<Duration>,
    /// See [`Role::settings`].
    pub settings: BTreeMap<String, String>,
}

/// What a node keeps of the founder's password. Its salt is the one that an unknown user of that name would be given.
pub fn founder_verifier(user: &str, password: &str, shared_secret: &[u8]) -> Verifier {
    Verifier::new(password, salt(&salt_key(shared_secret), user))
}

impl Accounts {
    pub fn new(config: &FrontConfig) -> Self {
        Self { founder: config.user.clone(), secrets: config.secrets.clone(), founder_origins: Mutex::default() }
    }

    pub async fn find(&self, user: &str, origin: Origin, backend: &dyn Backend) -> Result<Account> {
        let in_catalog = look_up(&user[..user.floor_char_boundary(NAME_BYTES_MAX)], backend);
        if user == self.founder {
            if !origin.is_loopback() && !self.founder_origins.lock().contains(&origin) {
                let _ = in_catalog.await;
            }
            return Ok(Account {
                verifier: self.secrets.borrow().verifier.clone(),
                identity: None,
                position: Position::MIN,
                workload: Workload::Write,
                is_confined: false,
                is_administrator: true,
                may_work_here: true,
                connections_max: None,
                statement_time_max: None,
                settings: BTreeMap::new(),
            });
        }
        let (Found { role, rights, may_work_here }, position) = in_catalog.await?;
        let workload = if rights.may_write() { Workload::Write } else { Workload::Read };
        let Role { name, serial, verifier, connections_max, statement_time_max, settings, .. } = role;
        let verifier =
            verifier.unwrap_or_else(|| Verifier::decoy(salt(&salt_key(&self.secrets.borrow().shared_secret), user)));
        let identity = Some(Identity { name, serial, lacks_certificate: None });
        let is_confined = rights.is_limited || !rights.may_write();
        Ok(Account {
            verifier,
            identity,
            position,
            workload,
            is_confined,
            is_administrator: rights.level == Group::Administrator,
            may_work_here,
            connections_max,
            statement_time_max,
            settings,
        })
    }

    pub fn note_proved(&self, user: &str, origin: Origin) {
        let mut origins = self.founder_origins.lock();
        if user == self.founder && origins.len() < FOUNDER_ORIGINS_MAX {
            origins.insert(origin);
        }
    }
}

/// What the catalog says of a name.
struct Found {
    role: Role,
    rights: Rights,
    may_work_here: bool,
}

fn find_role(name: &str, access: &mut dyn Access) -> Result<Found, tidemark_sql::Error> {
    // No role has an empty name, so even a proof for a decoy would give no rights.
    let role = Role::find(name, access)?.filter(|role| role.can_log_in).unwrap_or_default();
    let may_work_here = role.may_work_at(access.placement(), access.site());
    Ok(Found { rights: Rights::of(role.clone(), access)?, role, may_work_here })
}

async fn look_up(name: &str, backend: &dyn Backend) -> Result<(Found, Position)> {
    let (began, deadline) = (backend.now(), Instant::now() + PRESENT_WAIT);

    loop {
        let max_lag = (Instant::now() < deadline).then_some(Duration::ZERO);
        let request = ReadRequest {
            began,
            freshness: Freshness { max_lag, after: None },
            previous: Position::MIN,
            workload: Workload::Read,
        };
        match backend.read(request, |access| find_role(name, access)) {
            Some(Attempt::Answered(answer)) => return Ok((answer.value?, answer.position)),
            Some(Attempt::Wait(..)) if max_lag.is_some() => sleep(RETRY_INTERVAL).await,
            _ => return Err(errors::catching_up()),
        }
    }
}

/// Callers choose what this key signs, so it is derived from the shared secret and used for nothing else.
fn salt_key(shared_secret: &[u8]) -> hmac::Key {
    let shared = hmac::Key::new(hmac::HMAC_SHA256, shared_secret);
    hmac::Key::new(hmac::HMAC_SHA256, hmac::sign(&shared, b"tidemark login salts").as_ref())
}

fn salt(key: &hmac::Key, user: &str) -> [u8; 16] {
    *hmac::sign(key, user.as_bytes()).as_ref().first_chunk().expect("a tag has 32 bytes")
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicUsize, Ordering};

    use tidemark_base::Moment;
    use tidemark_core::{Request, Ticket, View};

    use super::*;
    use crate::Submitted;
    use crate::unauthenticated::origin;

    struct CountingLooks(watch::Receiver<Option<Arc<View>>>, AtomicUsize);

    impl Backend for CountingLooks {
        fn views(&self) -> &watch::Receiver<Option<Arc<View>>> {
            self.1.fetch_add(1, Ordering::Relaxed);
            &self.0
        }

        fn submit(&self, _: Request) -> Submitted {
            unreachable!("a login writes nothing")
        }

        fn cancel(&self, _: Ticket) {}

        fn now(&self) -> Moment {
            Moment(0)
        }
    }

    #[tokio::test]
    async fn the_founder_is_looked_up_like_anyone_until_it_has_logged_in_from_there() {
        let accounts = Accounts::new(&FrontConfig::new("founder", "secret"));
        let looks = async |from| {
            let backend = CountingLooks(watch::channel(None).1, AtomicUsize::new(0));
            accounts.find("founder", origin(from), &backend).await.unwrap();
            backend.1.into_inner()
        };
        accounts.note_proved("founder", origin("10.0.0.1"));
        accounts.note_proved("desk", origin("10.0.0.2"));
        assert_eq!([looks("10.0.0.1").await, looks("10.0.0.2").await, looks("127.0.0.1").await], [0, 1, 0]);
    }
}
