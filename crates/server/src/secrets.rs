//! The secrets files: one credential each for clients, nodes, operators, changes of placement and fault injection,
//! so that none implies another.
//!
//! [`Secrets`] are what callers present. A node only has to check them, so its own file ([`NodeSecrets`]) holds a SCRAM
//! verifier and digests in their place: whoever steals it cannot log in with it, or call an admin port.

use std::fmt;
use std::path::Path;

use anyhow::{Context, anyhow, ensure};
use ring::digest;
use ring::rand::{SecureRandom, SystemRandom};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use subtle::ConstantTimeEq;
use tidemark_sql::Verifier;

use crate::{private_files, warrant};

/// Kept as TOML, readable by its owner alone.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Secrets {
    pub client_user: String,
    pub client_password: String,
    /// Proves to a node that a peer belongs to the cluster. An operator's file has none.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub node_secret: String,
    /// Guards what the admin port tells.
    pub admin_token: String,
    /// Guards fault injection. Without one, nobody may.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub fault_token: String,
    /// Guards changes of placement. Without one, nobody may.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub placement_token: String,
}

/// Kept like [`Secrets`].
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeSecrets {
    pub(crate) client_user: String,
    #[serde(with = "verifier_as_text")]
    pub(crate) client_verifier: Verifier,
    pub(crate) node_secret: String,
    pub(crate) admin_token_sha256: TokenDigest,
    pub(crate) fault_token_sha256: Option<TokenDigest>,
    pub(crate) placement_token_sha256: Option<TokenDigest>,
    /// The public keys that check [warrants](warrant). They have a file of their own beside this one, since the last release
    /// refuses a field that it does not know.
    #[serde(skip)]
    pub(crate) warrant_keys: Vec<Vec<u8>>,
    /// The step that a rotation of the secrets has reached, if one is under way.
    pub(crate) rotation: Option<String>,
    /// Those that it takes beside the above, and never presents. They are the next ones, or the last.
    pub(crate) also_accepted: Option<Box<NodeSecrets>>,
}

/// In hexadecimal. A token is long and random, so it needs neither a salt nor a slow hash.
#[derive(Clone, Serialize, Deserialize)]
pub struct TokenDigest(String);

/// An eavesdropper can test guesses of the node secret at leisure, so it must not be short.
const TOKEN_LENGTH_MIN: usize = 16;
const WARRANT_KEYS_EXTENSION: &str = "pub";

impl Secrets {
    /// Fresh secrets, all safe to put in a URL.
    pub fn generate() -> Self {
        Self {
            client_user: "tidemark".into(),
            client_password: hex::encode(random_bytes::<12>()),
            node_secret: hex::encode(random_bytes::<32>()),
            admin_token: hex::encode(random_bytes::<32>()),
            fault_token: hex::encode(random_bytes::<32>()),
            placement_token: hex::encode(random_bytes::<32>()),
        }
    }

    pub fn load(path: &Path) -> anyhow::Result<Self> {
        let shown = path.display();
        let secrets: Self = read_toml(path)?;
        ensure!(!secrets.client_password.is_empty(), "client_password in {shown} is empty");
        let given = [&secrets.node_secret, &secrets.fault_token, &secrets.placement_token]
            .into_iter()
            .filter(|token| !token.is_empty());
        ensure!(
            given.chain([&secrets.admin_token]).all(|token| token.len() >= TOKEN_LENGTH_MIN),
            "node_secret and the tokens in {shown} must have at least {TOKEN_LENGTH_MIN} characters"
        );
        Ok(secrets)
    }

    /// Writes a new file with mode 0600. It never replaces one.
    pub fn save(&self, path: &Path) -> anyhow::Result<()> {
        private_files::create(path, &toml::to_string(self)?)
    }

    /// The same, in place of any that is there.
    pub fn replace(&self, path: &Path) -> anyhow::Result<()> {
        private_files::replace(path, &toml::to_string(self)?)
    }

    pub fn load_or_generate(path: &Path) -> anyhow::Result<Self> {
        if !path.exists() {
            Self::generate().save(path)?;
        }
        Self::load(path)
    }

    /// Whoever has a verifier and sees one login can log in wherever that verifier is used. So each site gets its own.
    pub fn for_node_at(&self, site: &str) -> NodeSecrets {
        let salt_secret = format!("{} {site}", self.node_secret);
        let verifier =
            tidemark_front::founder_verifier(&self.client_user, &self.client_password, salt_secret.as_bytes());
        NodeSecrets { client_verifier: verifier, ..self.for_node() }
    }

    pub(crate) fn for_node(&self) -> NodeSecrets {
        let Self { client_user, client_password, node_secret, admin_token, fault_token, placement_token } = self;
        let if_given = |token: &String| (!token.is_empty()).then(|| TokenDigest::of(token.as_bytes()));
        NodeSecrets {
            client_user: client_user.clone(),
            client_verifier: tidemark_front::founder_verifier(client_user, client_password, node_secret.as_bytes()),
            node_secret: node_secret.clone(),
            admin_token_sha256: TokenDigest::of(admin_token.as_bytes()),
            fault_token_sha256: if_given(fault_token),
            placement_token_sha256: if_given(placement_token),
            warrant_keys: Vec::from_iter(
                (!placement_token.is_empty()).then(|| warrant::public_key(placement_token.as_bytes())),
            ),
            rotation: None,
            also_accepted: None,
        }
    }
}

impl NodeSecrets {
    /// Also takes a file of [`Secrets`], as when the nodes and their operator share one machine and one folder.
    pub fn load(path: &Path) -> anyhow::Result<Self> {
        let secrets = match read_toml::<toml::Table>(path)?.contains_key("client_password") {
            true => Secrets::load(path)?.for_node(),
            false => Self { warrant_keys: read_warrant_keys(path)?, ..read_toml(path)? },
        };
        let shown = path.display();
        ensure!(
            secrets.accepted().all(|it| it.node_secret.len() >= TOKEN_LENGTH_MIN),
            "{shown} lacks node_secret, which must have at least {TOKEN_LENGTH_MIN} characters"
        );
        Ok(secrets)
    }

    pub fn rotating(self, step: Option<&str>, also_accepted: Option<Self>) -> Self {
        Self { rotation: step.map(Into::into), also_accepted: also_accepted.map(Box::new), ..self }
    }

    /// Itself, and any that it takes as well.
    pub(crate) fn accepted(&self) -> impl Iterator<Item = &Self> {
        [self].into_iter().chain(self.also_accepted.as_deref())
    }

    /// Writes its files with mode 0600, in place of any that are there.
    pub fn save(&self, path: &Path) -> anyhow::Result<()> {
        let lines = self.accepted().flat_map(|it| &it.warrant_keys).map(|key| hex::encode(key) + "\n");
        private_files::replace(&path.with_extension(WARRANT_KEYS_EXTENSION), &String::from_iter(lines))?;
        private_files::replace(path, &toml::to_string(self)?)
    }
}

impl TokenDigest {
    fn of(token: &[u8]) -> Self {
        Self(hex::encode(digest::digest(&digest::SHA256, token)))
    }

    pub fn matches(&self, token: &[u8]) -> bool {
        Self::of(token).0.as_bytes().ct_eq(self.0.as_bytes()).into()
    }
}

/// A folder that an earlier release has deployed has none.
fn read_warrant_keys(secrets: &Path) -> anyhow::Result<Vec<Vec<u8>>> {
    let path = secrets.with_extension(WARRANT_KEYS_EXTENSION);
    if !path.exists() {
        return Ok(Vec::new());
    }
    let text = std::fs::read_to_string(&path).with_context(|| format!("cannot read {}", path.display()))?;
    let keys: Result<_, _> = text.split_whitespace().map(hex::decode).collect();
    keys.with_context(|| format!("{} is not as `tidemark deploy` wrote it", path.display()))
}

fn read_toml<T: DeserializeOwned>(path: &Path) -> anyhow::Result<T> {
    // The parser's full message quotes the line, and so would put a secret in the log.
    toml::from_str(&private_files::read(path)?)
        .map_err(|error| anyhow!("the secrets file {}: {}", path.display(), error.message()))
}

/// The form that PostgreSQL keeps in `pg_authid`.
mod verifier_as_text {
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serializer};
    use tidemark_sql::Verifier;

    pub fn serialize<S: Serializer>(verifier: &Verifier, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&verifier.to_text())
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Verifier, D::Error> {
        let verifier = Verifier::parse(&String::deserialize(deserializer)?);
        verifier.ok_or_else(|| D::Error::custom("client_verifier is not a SCRAM-SHA-256 verifier"))
    }
}

impl fmt::Debug for Secrets {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.debug_struct("Secrets").field("client_user", &self.client_user).finish_non_exhaustive()
    }
}

pub(crate) fn random_bytes<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    SystemRandom::new().fill(&mut bytes).expect("the operating system gives random bytes");
    bytes
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    #[test]
    fn a_saved_file_is_private_and_never_replaced() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("secrets.toml");
        let secrets = Secrets::load_or_generate(&path).unwrap();
        assert!(Secrets::generate().save(&path).is_err());
        assert_eq!(Secrets::load_or_generate(&path).unwrap(), secrets);

        std::fs::set_permissions(&path, std::fs::Permissions::from_mode(0o644)).unwrap();
        assert!(Secrets::load(&path).unwrap_err().to_string().contains("chmod 600"));
    }
}
