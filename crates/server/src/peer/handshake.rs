//! Two nodes prove to each other that they know the node secret, and agree on the version and the placement.
//!
//! Each sends a greeting with the range of versions that it speaks, and a fresh nonce. They use the highest version that
//! both speak. Then each sends an HMAC of its role and both greetings, so a proof can be neither replayed nor reflected.
//! The dialer goes first: a stranger who dials learns nothing to
//! test guesses against. This keeps out strangers and misconfigured nodes, but not someone who can alter traffic, nor
//! one node that claims to be another. For those, TLS goes beneath, and the claim must match the certificate.

use std::ops::RangeInclusive;
use std::sync::Arc;

use anyhow::{Context, ensure};
use bytes::Buf;
use minicbor::{Decode, Encode};
use ring::{digest, hmac};
use tidemark_base::{NodeId, SiteId, encoding};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;

use super::Wire;
use crate::config::Config;
use crate::directory::Directory;
use crate::keyring::Keyring;
use crate::secrets::{NodeSecrets, random_bytes};
use crate::tls::{self, Certificates};

const MAGIC: &[u8; 8] = b"tidemark";
/// The versions of the peer protocol that this release speaks. A new message or variant needs a new version, and may be
/// sent only to a peer that has agreed to it. A new field that the peer may skip needs none.
const VERSIONS: RangeInclusive<u16> = 8..=8;
/// Every version's greeting starts with the magic and the newest version that its sender speaks. Since version 4, one
/// byte of length and a [`Greeting`] follow.
const OPENING_BYTES: usize = MAGIC.len() + size_of::<u16>();
const PROOF_BYTES: usize = 32;
/// As many as a greeting has room for.
const REMOVED_MAX: usize = 40;

/// What the dialer wants the connection for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(index_only)]
pub enum Purpose {
    #[n(0)]
    Messages,
    #[n(1)]
    Snapshot,
    /// It is named before a version is agreed. A release that does not know it hangs up, and so counts as not answering.
    #[n(2)]
    Inquiry,
}

/// A connection that another node has dialed, once it has proved who it is.
pub struct Call {
    pub peer: NodeId,
    pub purpose: Purpose,
    /// The highest version of the peer protocol that both nodes speak.
    pub version: u16,
    pub wire: Wire,
}

/// A peer has proved who it is, and says that this node's site has been retired.
#[derive(Debug)]
pub struct Retired {
    /// Whether the peer's site is one that may change the placement.
    pub is_believed: bool,
}

impl std::fmt::Display for Retired {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("this site has been retired, and can never rejoin the cluster; stop its nodes for good")
    }
}

impl std::error::Error for Retired {}

pub struct Handshake {
    node: NodeId,
    secrets: Arc<Keyring>,
    placement_digest: digest::Digest,
    versions: RangeInclusive<u16>,
    placement_number: u32,
    site_size: u8,
    directory: Arc<Directory>,
    tls: Option<Arc<Certificates>>,
}

#[derive(Encode, Decode)]
struct Greeting {
    #[n(0)]
    oldest_version: u16,
    #[n(1)]
    node: NodeId,
    #[n(2)]
    purpose: Purpose,
    #[cbor(n(3), with = "minicbor::bytes")]
    nonce: [u8; 32],
    #[cbor(n(4), with = "minicbor::bytes")]
    placement_digest: Vec<u8>,
    #[n(5)]
    placement_number: u32,
    /// Sites that have been removed from the cluster, so that their nodes find out.
    #[cbor(n(6), default)]
    removed: Vec<SiteId>,
    /// How many nodes the sender's site has, according to its cluster file.
    #[cbor(n(7), default)]
    site_size: u8,
}

/// The greetings of one connection.
struct Exchange {
    /// Both as they were sent, for the proofs.
    ours: Vec<u8>,
    theirs: Vec<u8>,
    greeting: Greeting,
    version: u16,
}

impl Handshake {
    pub fn new(config: &Config) -> Self {
        let spec = config.plan.placement.spec();
        let encoded = encoding::encode(spec);
        Self {
            node: config.node,
            secrets: config.secrets.clone(),
            placement_digest: digest::digest(&digest::SHA256, &encoded),
            versions: VERSIONS,
            placement_number: spec.number,
            site_size: config.plan.placement.nodes(config.node.site).len() as u8,
            directory: config.directory.clone(),
            tls: config.tls.clone(),
        }
    }

    pub async fn call(&self, mut socket: TcpStream, peer: NodeId, purpose: Purpose) -> anyhow::Result<Wire> {
        let Some(credentials) = self.tls.as_ref().map(|tls| tls.current()) else {
            self.dial(&mut socket, peer, purpose).await?;
            return Ok(Wire::plain(socket.into_std()?));
        };
        let connected = credentials.dialer.connect(&self.name_of(peer)?, socket).await;
        let mut stream = connected.map_err(explain_tls_failure)?;
        self.dial(&mut stream, peer, purpose).await?;
        Ok(Wire::encrypted(stream.into())?)
    }

    pub async fn answer(&self, mut socket: TcpStream) -> anyhow::Result<Call> {
        let Some(credentials) = self.tls.as_ref().map(|tls| tls.current()) else {
            let (Greeting { node: peer, purpose, .. }, version) = self.accept(&mut socket).await?;
            return Ok(Call { peer, purpose, version, wire: Wire::plain(socket.into_std()?) });
        };
        let mut stream = credentials.peers.accept(socket).await.map_err(explain_tls_failure)?;
        let (Greeting { node: peer, purpose, .. }, version) = self.accept(&mut stream).await?;
        let chain = stream.get_ref().1.peer_certificates().unwrap_or_default();
        tls::check_identity(chain, &self.name_of(peer)?)?;
        Ok(Call { peer, purpose, version, wire: Wire::encrypted(stream.into())? })
    }

    /// Returns the agreed version.
    async fn dial<S>(&self, stream: &mut S, peer: NodeId, purpose: Purpose) -> anyhow::Result<u16>
    where
        S: AsyncRead + AsyncWrite + Unpin,
    {
        let Exchange { ours, theirs, greeting, version } = self.exchange_greetings(stream, purpose).await?;
        self.check(&greeting)?;
        ensure!(greeting.node == peer, "another node of the cluster listens at its address");
        stream
            .write_all(hmac::sign(&key_of(&self.secrets.current()), &transcript(b"dialer", &ours, &theirs)).as_ref())
            .await?;
        stream.flush().await?;
        self.check_proof(stream, &transcript(b"listener", &ours, &theirs)).await?;
        if greeting.removed.contains(&self.node.site) {
            let is_believed = self.directory.plan().may_administer(peer.site);
            return Err(Retired { is_believed }.into());
        }
        Ok(version)
    }

    /// Returns the dialer's greeting and the agreed version.
    async fn accept<S>(&self, stream: &mut S) -> anyhow::Result<(Greeting, u16)>
    where
        S: AsyncRead + AsyncWrite + Unpin,
    {
        let Exchange { ours, theirs, greeting, version } = self.exchange_greetings(stream, Purpose::Messages).await?;
        // A node of a retired site gets our proof, so that it can believe our greeting, and nothing else.
        let is_removed = self.directory.removed_sites().contains(&greeting.node.site);
        if !is_removed {
            self.check(&greeting)?;
        }
        self.check_proof(stream, &transcript(b"dialer", &theirs, &ours)).await?;
        stream
            .write_all(hmac::sign(&key_of(&self.secrets.current()), &transcript(b"listener", &theirs, &ours)).as_ref())
            .await?;
        stream.flush().await?;
        ensure!(!is_removed, "it is a node of a site that has been retired; stop it for good");
        Ok((greeting, version))
    }

    async fn exchange_greetings<S>(&self, stream: &mut S, purpose: Purpose) -> anyhow::Result<Exchange>
    where
        S: AsyncRead + AsyncWrite + Unpin,
    {
        let (oldest, newest) = (*self.versions.start(), *self.versions.end());
        let body = encoding::encode(&Greeting {
            oldest_version: oldest,
            node: self.node,
            purpose,
            nonce: random_bytes(),
            placement_digest: self.placement_digest.as_ref().to_vec(),
            placement_number: self.placement_number,
            removed: self.directory.removed_sites().into_iter().take(REMOVED_MAX).collect(),
            site_size: self.site_size,
        });
        let length = u8::try_from(body.len()).expect("a greeting is short");
        let ours = [&MAGIC[..], &newest.to_be_bytes(), &[length], &body].concat();
        stream.write_all(&ours).await?;
        stream.flush().await?;

        let mut opening = [0; OPENING_BYTES];
        stream.read_exact(&mut opening).await?;
        ensure!(opening.starts_with(MAGIC), "it is not a Tidemark node's peer port");
        let their_newest = (&opening[MAGIC.len()..]).get_u16();
        ensure!(
            their_newest >= oldest,
            "it speaks the peer protocol only up to version {their_newest}, and this node needs {oldest} or later; upgrade it"
        );
        let length = stream.read_u8().await?;
        let mut body = vec![0; length.into()];
        stream.read_exact(&mut body).await?;
        let greeting: Greeting = encoding::decode(&body).context("its greeting is malformed")?;
        ensure!(
            greeting.oldest_version <= newest,
            "it needs version {} of the peer protocol or later, and this node speaks only up to {newest}; upgrade this node",
            greeting.oldest_version
        );
        let theirs = [&opening[..], &[length], &body].concat();
        Ok(Exchange { ours, theirs, greeting, version: newest.min(their_newest) })
    }

    /// Checks who the other end says it is, and what it wants.
    fn check(&self, greeting: &Greeting) -> anyhow::Result<()> {
        let (peer, purpose) = (greeting.node, greeting.purpose);
        ensure!(
            purpose == Purpose::Messages || peer.site == self.node.site,
            "it asks for something that it may not have"
        );
        // Files with different numbers are from before and after a change. The logs decide which placement is in force.
        ensure!(
            greeting.placement_number != self.placement_number
                || greeting.placement_digest == self.placement_digest.as_ref(),
            "it was started with a different cluster file: the sites, their order, the groups, the copies or the ids differ"
        );
        ensure!(
            peer.site != self.node.site || greeting.site_size == self.site_size,
            "it was started with a different cluster file: this site has another number of nodes there"
        );
        ensure!(peer != self.node, "it has this node's name");
        self.name_of(peer).map(drop)
    }

    fn name_of(&self, peer: NodeId) -> anyhow::Result<String> {
        let advice =
            "it does not name another node of the cluster; a new site gets in once `tidemark apply` has added it";
        Ok(self.directory.peer(peer).context(advice)?.name)
    }

    async fn check_proof(&self, stream: &mut (impl AsyncRead + Unpin), transcript: &[u8]) -> anyhow::Result<()> {
        let mut proof = [0; PROOF_BYTES];
        stream.read_exact(&mut proof).await.context("it hung up; if this goes on, compare the nodes' node_secret")?;
        let is_proved =
            self.secrets.current().accepted().any(|it| hmac::verify(&key_of(it), transcript, &proof).is_ok());
        ensure!(is_proved, "it does not have this node's node_secret");
        Ok(())
    }
}

/// Gives advice only if TLS itself objected, and not if the connection merely broke, as it does when a node is killed.
fn explain_tls_failure(error: std::io::Error) -> anyhow::Error {
    let explanation = match error.get_ref().is_some_and(|cause| cause.is::<tokio_rustls::rustls::Error>()) {
        true => "TLS failed; both nodes need --tls, with certificates from the same `tidemark deploy`",
        false => "the connection broke during the TLS handshake",
    };
    anyhow::Error::new(error).context(explanation)
}

fn key_of(secrets: &NodeSecrets) -> hmac::Key {
    hmac::Key::new(hmac::HMAC_SHA256, secrets.node_secret.as_bytes())
}

fn transcript(role: &[u8], dialer: &[u8], listener: &[u8]) -> Vec<u8> {
    [role, dialer, listener].concat()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn node(name: &str) -> Handshake {
        Handshake::new(&Config::example(name))
    }

    /// What the listener, A-1, makes of `dialer`, which believes that it is calling `expected`.
    async fn meet(dialer: &Handshake, expected: &str, purpose: Purpose) -> Result<NodeId, String> {
        let (mut near, mut far) = tokio::io::duplex(1024);
        let dial = async move { dialer.dial(&mut near, node(expected).node, purpose).await };
        let accept = async move { node("A-1").accept(&mut far).await };
        let (dialed, accepted) = tokio::join!(dial, accept);
        assert_eq!(dialed.is_ok(), accepted.is_ok());
        accepted.map(|(greeting, _)| greeting.node).map_err(|error| error.to_string())
    }

    #[tokio::test]
    async fn only_a_node_of_the_same_cluster_gets_in() {
        let (neighbour, distant) = (node("A-2"), node("B-2"));
        assert_eq!(meet(&distant, "A-1", Purpose::Messages).await, Ok(distant.node));
        assert_eq!(meet(&neighbour, "A-1", Purpose::Snapshot).await, Ok(neighbour.node));
        assert!(meet(&distant, "A-1", Purpose::Snapshot).await.is_err());
        assert!(meet(&distant, "A-2", Purpose::Messages).await.is_err());

        let guess = Keyring::new(Default::default(), crate::Secrets::generate().for_node());
        let stranger = Handshake { secrets: guess.into(), ..node("A-2") };
        assert!(meet(&stranger, "A-1", Purpose::Messages).await.unwrap_err().contains("node_secret"));
        let misplaced = Handshake { placement_digest: digest::digest(&digest::SHA256, b"other"), ..node("A-2") };
        assert!(meet(&misplaced, "A-1", Purpose::Messages).await.unwrap_err().contains("different cluster file"));
        let later = Handshake { placement_number: 1, ..misplaced };
        assert_eq!(meet(&later, "A-1", Purpose::Messages).await, Ok(later.node));
        let miscounting = Handshake { site_size: 3, ..later };
        assert!(meet(&miscounting, "A-1", Purpose::Messages).await.unwrap_err().contains("another number of nodes"));
        let invented = Handshake { node: NodeId { site: SiteId(7), member: 0 }, ..node("A-2") };
        assert!(meet(&invented, "A-1", Purpose::Messages).await.unwrap_err().contains("does not name"));
    }

    #[tokio::test]
    async fn two_releases_use_the_highest_version_that_both_speak_or_say_which_to_upgrade() {
        let agreed = async |dialer, listener| {
            let (mut near, mut far) = tokio::io::duplex(1024);
            let (dialer, listener) =
                (Handshake { versions: dialer, ..node("A-2") }, Handshake { versions: listener, ..node("A-1") });
            let dial = async move { dialer.dial(&mut near, node("A-1").node, Purpose::Messages).await };
            let accept = async move { listener.accept(&mut far).await.map(|(_, version)| version) };
            let (dialed, accepted) = tokio::join!(dial, accept);
            [dialed, accepted].map(|result| result.map_err(|error| error.to_string()))
        };
        assert_eq!(agreed(4..=6, 5..=9).await, [Ok(6), Ok(6)]);
        assert_eq!(agreed(4..=5, 4..=4).await, [Ok(4), Ok(4)]);
        let [older, newer] = agreed(4..=5, 6..=7).await.map(Result::unwrap_err);
        assert!(older.ends_with("upgrade this node") && newer.ends_with("upgrade it"), "{older}; {newer}");
    }

    #[tokio::test]
    async fn a_node_that_speaks_only_version_5_is_no_peer() {
        let earlier = Handshake { versions: 5..=5, ..node("A-2") };
        assert!(meet(&earlier, "A-1", Purpose::Messages).await.unwrap_err().contains("only up to version 5"));
    }

    #[tokio::test]
    async fn a_node_from_before_version_ranges_is_refused_by_its_version() {
        let (mut near, mut far) = tokio::io::duplex(1024);
        near.write_all(&[&b"tidemark\0\x03"[..], &[0xff; 71]].concat()).await.unwrap();
        let error = node("A-1").accept(&mut far).await.err().unwrap();
        assert!(error.to_string().contains("only up to version 3"), "{error}");
    }

    #[tokio::test]
    async fn only_an_objection_of_tls_comes_with_advice_on_certificates() {
        let folder = tempfile::tempdir().unwrap();
        tls::Authority::load_or_generate(folder.path()).unwrap().issue(folder.path(), "A-1", &[]).unwrap();
        let node = Handshake { tls: Some(Certificates::load(folder.path(), "A-1").unwrap().into()), ..node("A-1") };
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        for (sent, has_advice) in [(&b"\x16\x03"[..], false), (MAGIC, true)] {
            TcpStream::connect(listener.local_addr().unwrap()).await.unwrap().write_all(sent).await.unwrap();
            let error = node.answer(listener.accept().await.unwrap().0).await.err().unwrap();
            assert_eq!(format!("{error:#}").contains("certificates"), has_advice, "{error:#}");
        }
    }
}
