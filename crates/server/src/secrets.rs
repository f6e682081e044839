//! The secrets file: one credential each for clients, nodes, operators and fault injection, so that none implies another.

use std::fmt;
use std::path::Path;

use anyhow::{anyhow, ensure};
use ring::rand::{SecureRandom, SystemRandom};
use serde::{Deserialize, Serialize};

use crate::private_files;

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
}

/// An eavesdropper can test guesses of the node secret at leisure, so it must not be short.
const TOKEN_LENGTH_MIN: usize = 16;

impl Secrets {
    /// Fresh secrets, all safe to put in a URL.
    pub fn generate() -> Self {
        Self {
            client_user: "tidemark".into(),
            client_password: hex::encode(random_bytes::<12>()),
            node_secret: hex::encode(random_bytes::<32>()),
            admin_token: hex::encode(random_bytes::<32>()),
            fault_token: hex::encode(random_bytes::<32>()),
        }
    }

    pub fn load(path: &Path) -> anyhow::Result<Self> {
        let shown = path.display();
        let text = private_files::read(path)?;
        // The parser's full message quotes the line, and so would put a secret in the log.
        let secrets: Self =
            toml::from_str(&text).map_err(|error| anyhow!("the secrets file {shown}: {}", error.message()))?;
        ensure!(!secrets.client_password.is_empty(), "client_password in {shown} is empty");
        let given = [&secrets.node_secret, &secrets.fault_token].into_iter().filter(|token| !token.is_empty());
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

    pub fn load_or_generate(path: &Path) -> anyhow::Result<Self> {
        if !path.exists() {
            Self::generate().save(path)?;
        }
        Self::load(path)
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
