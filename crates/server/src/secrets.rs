//! The secrets file: one credential each for clients, nodes, operators and fault injection, so that none implies another.

use std::fmt;
use std::io::Write;
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::Path;

use anyhow::{Context, anyhow, ensure};
use ring::rand::{SecureRandom, SystemRandom};
use serde::{Deserialize, Serialize};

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
        let text = read_private(path)?;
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
        let write = || -> anyhow::Result<()> {
            let mut file = std::fs::File::options().write(true).create_new(true).mode(0o600).open(path)?;
            file.write_all(toml::to_string(self)?.as_bytes())?;
            Ok(file.sync_all()?)
        };
        write().with_context(|| format!("cannot write the secrets file {}", path.display()))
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

pub(crate) fn read_private(path: &Path) -> anyhow::Result<String> {
    let shown = path.display();
    let text = std::fs::read_to_string(path).with_context(|| format!("cannot read {shown}"))?;
    let is_private = std::fs::metadata(path)?.permissions().mode() & 0o077 == 0;
    ensure!(is_private, "other users can read a file with secrets; run `chmod 600 {shown}`");
    Ok(text)
}

pub(crate) fn random_bytes<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    SystemRandom::new().fill(&mut bytes).expect("the operating system gives random bytes");
    bytes
}

#[cfg(test)]
mod tests {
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
