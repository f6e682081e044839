//! A cluster's own certificate authority. No node needs its key.

use std::path::Path;
use std::time::SystemTime;

use anyhow::Context;
use rcgen::ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose,
};

use super::clients::{ADMINISTRATORS_FILE, CLIENTS_FILE};
use super::{ADMINISTRATOR_FILES, AUTHORITY_FILE, CERTIFICATE_FILE, KEY_FILE, OPERATORS_FILE, identity, role_identity};
use crate::private_files;

const AUTHORITY_KEY_FILE: &str = "authority.key";
const AUTHORITY_YEARS: u64 = 20;
const NODE_YEARS: u64 = 3;

pub struct Authority {
    issuer: Issuer<'static, KeyPair>,
    certificate: String,
}

/// Whom a deployed node believes.
pub struct NodeTrust<'a> {
    /// In PEM.
    pub authorities: &'a str,
    /// Another authority, if that is the one that terminals still know.
    pub for_clients: Option<&'a Authority>,
    /// Likewise for operators.
    pub for_operators: Option<&'a Authority>,
    pub checks_administrators: bool,
}

impl Authority {
    /// The one in `folder`, which is made if there is none.
    pub fn load_or_generate(folder: &Path) -> anyhow::Result<Self> {
        let (certificate_file, key_file) = (folder.join(AUTHORITY_FILE), folder.join(AUTHORITY_KEY_FILE));
        let mut parameters = parameters("Tidemark cluster authority", Vec::new(), years_from_now(AUTHORITY_YEARS))?;
        parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        if !certificate_file.exists() {
            create_folder(folder)?;
            let key = generate_key()?;
            private_files::replace(&key_file, &key.serialize_pem())?;
            private_files::replace(&certificate_file, &parameters.self_signed(&key)?.pem())?;
        }
        let issuer = Issuer::new(parameters, KeyPair::from_pem(&private_files::read(&key_file)?)?);
        Ok(Self { issuer, certificate: std::fs::read_to_string(certificate_file)? })
    }

    /// Writes the authority's certificate alone, for those who only call nodes.
    pub fn publish(&self, folder: &Path) -> anyhow::Result<()> {
        create_folder(folder)?;
        private_files::replace(&folder.join(AUTHORITY_FILE), &self.certificate)
    }

    /// Writes a fresh key, and all else that `node` needs. Clients may reach it by any of `hosts`.
    pub fn issue(&self, folder: &Path, node: &str, hosts: &[&str]) -> anyhow::Result<()> {
        self.issue_until(folder, node, hosts, years_from_now(NODE_YEARS))
    }

    pub(super) fn issue_until(&self, folder: &Path, node: &str, hosts: &[&str], end: SystemTime) -> anyhow::Result<()> {
        let names = hosts.iter().map(|&host| host.to_owned()).chain([identity(node)]).collect();
        let [certificate, key] = self.sign(node, names, vec![ServerAuth, ClientAuth], end)?;
        self.publish(folder)?;
        private_files::replace(&folder.join(KEY_FILE), &key)?;
        private_files::replace(&folder.join(CERTIFICATE_FILE), &certificate)
    }

    /// As [`Self::issue`], for a node that goes by `trust`. Every file is written, so that copying them over the last replaces those.
    pub fn issue_with(&self, folder: &Path, node: &str, hosts: &[&str], trust: &NodeTrust) -> anyhow::Result<()> {
        self.issue(folder, node, hosts)?;
        let others =
            [(CLIENTS_FILE, trust.for_clients, None), (OPERATORS_FILE, trust.for_operators, Some(identity(node)))];
        for (file, other, identity) in others {
            let names = hosts.iter().map(|&host| host.to_owned()).chain(identity).collect();
            let texts =
                other.map(|it| it.sign(node, names, vec![ServerAuth], years_from_now(NODE_YEARS))).transpose()?;
            private_files::replace(&folder.join(file), &texts.unwrap_or_default().concat())?;
        }
        private_files::replace(
            &folder.join(ADMINISTRATORS_FILE),
            if trust.checks_administrators { trust.authorities } else { "" },
        )?;
        private_files::replace(&folder.join(AUTHORITY_FILE), trust.authorities)
    }

    /// Writes a fresh key and a certificate, with which the administrator `role` can log in.
    pub fn issue_to_administrator(&self, folder: &Path, role: &str) -> anyhow::Result<()> {
        create_folder(folder)?;
        let texts = self.sign(role, vec![role_identity(role)], vec![ClientAuth], years_from_now(NODE_YEARS))?;
        ADMINISTRATOR_FILES
            .iter()
            .zip(texts)
            .try_for_each(|(name, text)| private_files::replace(&folder.join(name), &text))
    }

    /// In PEM.
    pub fn certificate(&self) -> &str {
        &self.certificate
    }

    /// A certificate and its fresh key, in PEM.
    fn sign(
        &self,
        subject: &str,
        mut names: Vec<String>,
        uses: Vec<ExtendedKeyUsagePurpose>,
        end: SystemTime,
    ) -> anyhow::Result<[String; 2]> {
        names.dedup();
        let mut parameters = parameters(subject, names, end)?;
        parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        parameters.extended_key_usages = uses;
        parameters.use_authority_key_identifier_extension = true;
        let key = generate_key()?;
        Ok([parameters.signed_by(&key, &self.issuer)?.pem(), key.serialize_pem()])
    }
}

fn create_folder(folder: &Path) -> anyhow::Result<()> {
    std::fs::create_dir_all(folder).with_context(|| format!("cannot make the folder {}", folder.display()))
}

/// Not rcgen's default, P-384: ring is so much slower at it that terminals cannot reconnect in time after a failover.
fn generate_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}

/// Valid from long ago, so that a clock that is behind does no harm.
fn parameters(subject: &str, names: Vec<String>, end: SystemTime) -> anyhow::Result<CertificateParams> {
    let mut parameters = CertificateParams::new(names)?;
    parameters.distinguished_name = DistinguishedName::new();
    parameters.distinguished_name.push(DnType::CommonName, subject);
    parameters.not_after = end.into();
    Ok(parameters)
}

fn years_from_now(years: u64) -> SystemTime {
    SystemTime::now() + std::time::Duration::from_secs(years * 365 * 24 * 3600)
}
