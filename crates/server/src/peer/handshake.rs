//! Two nodes prove to each other that they know the node secret, and agree on the format and the placement.
//!
//! Each sends a greeting with the format in force there, the newest that it knows, and a fresh nonce. Each must know the one in
//! force at the other. Then each sends an HMAC of its role and both greetings, so a proof can be neither replayed nor reflected.
//! The dialer goes first: a stranger who dials learns nothing to
//! test guesses against. This keeps out strangers and misconfigured nodes, but not someone who can alter traffic, nor
//! one node that claims to be another. For those, TLS goes beneath, and the claim must match the certificate.
//!
//! A member that is at work keeps its connection: another process of its name gets a proof that says so, and nothing else.

use std::sync::Arc;

use anyhow::{Context, ensure};
use bytes::Buf;
use minicbor::{Decode, Encode};
use ring::{digest, hmac};
use tidemark_base::{Address, Format, Formats, NodeId, SiteId, Warrant, encoding};
use tidemark_core::Keepsake;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;

use super::{Process, Wire};
use crate::config::Config;
use crate::directory::Directory;
use crate::keyring::Keyring;
use crate::secrets::{NodeSecrets, random_bytes};
use crate::tls::{self, Certificates};
use crate::warrant;

const MAGIC: &[u8; 8] = b"tidemark";
/// Every release's greeting starts with the magic and the newest format that its sender knows. Since the number 4, one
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
    /// It is named before the formats are compared. A release that does not know it hangs up, and so counts as not answering.
    #[n(2)]
    Inquiry,
}

/// A connection that another node has dialed, once it has proved who it is.
pub struct Call {
    pub peer: NodeId,
    pub purpose: Purpose,
    pub wire: Wire,
}

/// A peer has proved who it is, and says that this node's site has been retired.
#[derive(Debug)]
pub struct Retired {
    /// Whether it has shown a [warrant], or [its word is taken](Directory::believes_removal).
    pub is_believed: bool,
}

impl std::fmt::Display for Retired {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("this site has been retired, and can never rejoin the cluster; stop its nodes for good")
    }
}

impl std::error::Error for Retired {}

/// A member has proved who it is, and says that another process is at work as this node.
#[derive(Debug, thiserror::Error)]
#[error("another process has been admitted to the site as this node, and still runs")]
pub struct Rivalled;

/// A caller has the secret and part of this site's stream, but its site is not known here.
#[derive(Debug, thiserror::Error)]
#[error("{UNKNOWN_CALLER}")]
pub struct Stranger(pub SiteId, pub Keepsake);

const UNKNOWN_CALLER: &str =
    "it does not name another node of the cluster; a new site gets in once `tidemark apply` has added it";

pub struct Handshake {
    process: u64,
    node: NodeId,
    site_name: String,
    cluster_id: Option<String>,
    secrets: Arc<Keyring>,
    placement_digest: digest::Digest,
    formats: Formats,
    placement_number: u32,
    site_size: u8,
    address: Option<Address>,
    directory: Arc<Directory>,
    tls: Option<Arc<Certificates>>,
}

#[derive(Encode, Decode)]
struct Greeting {
    #[n(0)]
    in_force: Format,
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
    /// Where the sender listens for peers, if the greeting has room for that.
    #[n(8)]
    address: Option<Address>,
    /// Drawn at each start.
    #[n(9)]
    process: Option<u64>,
    /// From a dialer, if the greeting has room for that.
    #[n(10)]
    keepsake: Option<Keepsake>,
}

impl Greeting {
    fn process(&self) -> Option<Process> {
        Some(Process { id: self.process?, placement_number: self.placement_number })
    }
}

/// The greetings of one connection.
struct Exchange {
    /// Both as they were sent, for the proofs.
    ours: Vec<u8>,
    theirs: Vec<u8>,
    greeting: Greeting,
    their_newest: Format,
}

impl Handshake {
    pub fn new(config: &Config) -> Self {
        let spec = config.plan.placement.spec();
        let encoded = encoding::encode(spec);
        Self {
            process: u64::from_be_bytes(random_bytes()),
            node: config.node,
            site_name: config.plan.placement.site_name(config.node.site).into(),
            cluster_id: config.cluster_id.clone(),
            secrets: config.secrets.clone(),
            placement_digest: digest::digest(&digest::SHA256, &encoded),
            formats: Formats::KNOWN,
            placement_number: spec.number,
            site_size: config.plan.placement.nodes(config.node.site).len() as u8,
            address: config.plan.addresses.get(&config.node).map(|own| own.peer.clone()),
            directory: config.directory.clone(),
            tls: config.tls.clone(),
        }
    }

    pub async fn call(&self, mut socket: TcpStream, peer: NodeId, purpose: Purpose) -> anyhow::Result<Wire> {
        let Some(credentials) = self.tls.as_ref().map(|tls| tls.current()) else {
            let (greeting, newest) = self.dial(&mut socket, peer, purpose).await?;
            return Ok(Wire::plain(socket.into_std()?).greeted_by(greeting.process(), newest));
        };
        let connected = credentials.dialer.connect(&self.name_of(peer)?, socket).await;
        let mut stream = connected.map_err(explain_tls_failure)?;
        let (greeting, newest) = self.dial(&mut stream, peer, purpose).await?;
        Ok(Wire::encrypted(stream.into())?.greeted_by(greeting.process(), newest))
    }

    /// `is_rival` is asked about a member that calls for messages.
    pub async fn answer<F: Future<Output = bool>>(
        &self,
        mut socket: TcpStream,
        is_rival: impl FnOnce(NodeId, Process) -> F,
    ) -> anyhow::Result<Call> {
        let Some(credentials) = self.tls.as_ref().map(|tls| tls.current()) else {
            let (greeting @ Greeting { node: peer, purpose, .. }, newest) = self.accept(&mut socket, is_rival).await?;
            return Ok(Call {
                peer,
                purpose,
                wire: Wire::plain(socket.into_std()?).greeted_by(greeting.process(), newest),
            });
        };
        let mut stream = credentials.peers.accept(socket).await.map_err(explain_tls_failure)?;
        let (greeting @ Greeting { node: peer, purpose, .. }, newest) = self.accept(&mut stream, is_rival).await?;
        let chain = stream.get_ref().1.peer_certificates().unwrap_or_default();
        tls::check_identity(chain, &self.name_of(peer)?)?;
        Ok(Call { peer, purpose, wire: Wire::encrypted(stream.into())?.greeted_by(greeting.process(), newest) })
    }

    /// Returns the peer's greeting and the newest format that it knows.
    async fn dial<S>(&self, stream: &mut S, peer: NodeId, purpose: Purpose) -> anyhow::Result<(Greeting, Format)>
    where
        S: AsyncRead + AsyncWrite + Unpin,
    {
        let keepsake = self.directory.keepsake_of(peer.site);
        let Exchange { ours, theirs, greeting, their_newest } =
            self.exchange_greetings(stream, purpose, keepsake).await?;
        self.check(&greeting)?;
        ensure!(greeting.node == peer, "another node of the cluster listens at its address");
        stream
            .write_all(hmac::sign(&key_of(&self.secrets.current()), &transcript(b"dialer", &ours, &theirs)).as_ref())
            .await?;
        stream.flush().await?;
        if self.check_proof(stream, &[b"listener", b"refuser"], &ours, &theirs).await? == b"refuser" {
            return Err(Rivalled.into());
        }
        if greeting.removed.contains(&self.node.site) {
            let is_believed = self.directory.believes_removal(peer.site) || self.is_shown_warrant(stream).await;
            return Err(Retired { is_believed }.into());
        }
        Ok((greeting, their_newest))
    }

    /// A peer that has none hangs up.
    async fn is_shown_warrant(&self, stream: &mut (impl AsyncRead + Unpin)) -> bool {
        let (mut shown, secrets) = (Warrant([0; _]), self.secrets.current());
        let has_come = stream.read_exact(&mut shown.0).await.is_ok();
        let fits = |key: &Vec<u8>| warrant::is_genuine(&shown, key, self.cluster_id.as_deref(), &self.site_name);
        has_come && secrets.warrant_keys.iter().any(fits)
    }

    /// Returns the dialer's greeting and the newest format that it knows.
    async fn accept<S, F: Future<Output = bool>>(
        &self,
        stream: &mut S,
        is_rival: impl FnOnce(NodeId, Process) -> F,
    ) -> anyhow::Result<(Greeting, Format)>
    where
        S: AsyncRead + AsyncWrite + Unpin,
    {
        let Exchange { ours, theirs, greeting, their_newest } =
            self.exchange_greetings(stream, Purpose::Messages, None).await?;
        // A node of a retired site gets our proof, so that it can believe our greeting, then its warrant, and nothing else.
        let is_removed = self.directory.removed_sites().contains(&greeting.node.site);
        if !is_removed {
            if let Some(keepsake) = greeting.keepsake.filter(|_| self.directory.peer(greeting.node).is_none()) {
                self.check_proof(stream, &[b"dialer"], &theirs, &ours).await.context(UNKNOWN_CALLER)?;
                return Err(Stranger(greeting.node.site, keepsake).into());
            }
            self.check(&greeting)?;
        }
        self.check_proof(stream, &[b"dialer"], &theirs, &ours).await?;
        let is_member = greeting.node.site == self.node.site && greeting.purpose == Purpose::Messages;
        let is_rival = match greeting.process() {
            Some(caller) if is_member => is_rival(greeting.node, caller).await,
            _ => false,
        };
        let role: &[u8] = if is_rival { b"refuser" } else { b"listener" };
        stream
            .write_all(hmac::sign(&key_of(&self.secrets.current()), &transcript(role, &theirs, &ours)).as_ref())
            .await?;
        if is_removed && let Some(warrant) = self.directory.warrant_for(greeting.node.site) {
            stream.write_all(&warrant.0).await?;
        }
        stream.flush().await?;
        ensure!(!is_removed, "it is a node of a site that has been retired; stop it for good");
        ensure!(
            !is_rival,
            "another machine is at work as {}; stop the one that was replaced",
            self.name_of(greeting.node)?
        );
        if let Some(address) = greeting.address.clone() {
            self.directory.note_announced(greeting.node, greeting.placement_number, address);
        }
        Ok((greeting, their_newest))
    }

    async fn exchange_greetings<S>(
        &self,
        stream: &mut S,
        purpose: Purpose,
        keepsake: Option<Keepsake>,
    ) -> anyhow::Result<Exchange>
    where
        S: AsyncRead + AsyncWrite + Unpin,
    {
        let (newest, in_force) = (self.formats.newest, self.directory.format());
        let mut greeting = Greeting {
            in_force,
            node: self.node,
            purpose,
            nonce: random_bytes(),
            placement_digest: self.placement_digest.as_ref().to_vec(),
            placement_number: self.placement_number,
            removed: self.directory.removed_sites().into_iter().take(REMOVED_MAX).collect(),
            site_size: self.site_size,
            address: self.address.clone(),
            process: Some(self.process),
            keepsake,
        };
        if encoding::encode(&greeting).len() > u8::MAX.into() {
            greeting.address = None;
        }
        if encoding::encode(&greeting).len() > u8::MAX.into() {
            greeting.keepsake = None;
        }
        let body = encoding::encode(&greeting);
        let length = u8::try_from(body.len()).expect("a greeting is short");
        let ours = [&MAGIC[..], &newest.0.to_be_bytes(), &[length], &body].concat();
        stream.write_all(&ours).await?;
        stream.flush().await?;

        let mut opening = [0; OPENING_BYTES];
        stream.read_exact(&mut opening).await?;
        ensure!(opening.starts_with(MAGIC), "it is not a Tidemark node's peer port");
        let their_newest = Format((&opening[MAGIC.len()..]).get_u16());
        ensure!(
            their_newest >= in_force,
            "its program knows none after {their_newest}, and {in_force} is in force here; upgrade it"
        );
        let length = stream.read_u8().await?;
        let mut body = vec![0; length.into()];
        stream.read_exact(&mut body).await?;
        let greeting: Greeting = encoding::decode(&body).context("its greeting is malformed")?;
        ensure!(
            greeting.in_force <= newest,
            "{} is in force there, and this program knows none after {newest}; upgrade this node",
            greeting.in_force
        );
        // It may have less in force than this program works in: a node of the last release says so while its disk is empty.
        let theirs = [&opening[..], &[length], &body].concat();
        Ok(Exchange { ours, theirs, greeting, their_newest })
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
        Ok(self.directory.peer(peer).context(UNKNOWN_CALLER)?.name)
    }

    /// Returns the one of `roles` that it is for.
    async fn check_proof(
        &self,
        stream: &mut (impl AsyncRead + Unpin),
        roles: &[&'static [u8]],
        dialer: &[u8],
        listener: &[u8],
    ) -> anyhow::Result<&'static [u8]> {
        let mut proof = [0; PROOF_BYTES];
        stream.read_exact(&mut proof).await.context("it hung up; if this goes on, compare the nodes' node_secret")?;
        let secrets = self.secrets.current();
        let is_proved = |role: &&[u8]| {
            secrets.accepted().any(|it| hmac::verify(&key_of(it), &transcript(role, dialer, listener), &proof).is_ok())
        };
        roles.iter().copied().find(is_proved).context("it does not have this node's node_secret")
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

    async fn no_rival(_: NodeId, _: Process) -> bool {
        false
    }

    /// What the listener, A-1, makes of `dialer`, which believes that it is calling `expected`.
    async fn meet(dialer: &Handshake, expected: &str, purpose: Purpose) -> Result<NodeId, String> {
        let (mut near, mut far) = tokio::io::duplex(1024);
        let dial = async move { dialer.dial(&mut near, node(expected).node, purpose).await };
        let accept = async move { node("A-1").accept(&mut far, no_rival).await };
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
    async fn a_strangers_keepsake_counts_only_with_the_secret() {
        let keepsake: Keepsake = encoding::decode(&encoding::encode(&(1, 2))).unwrap();
        let guess = Arc::new(Keyring::new(Default::default(), crate::Secrets::generate().for_node()));
        for (secrets, counts) in [(node("A-2").secrets, true), (guess, false)] {
            let dialer = Handshake { node: NodeId { site: SiteId(7), member: 0 }, secrets, ..node("A-2") };
            dialer.directory.note_keepsake(node("A-1").node.site, keepsake);
            let (mut near, mut far) = tokio::io::duplex(1024);
            let dial = async move { dialer.dial(&mut near, node("A-1").node, Purpose::Messages).await };
            let accept = async move { node("A-1").accept(&mut far, no_rival).await };
            let (dialed, accepted) = tokio::join!(dial, accept);
            assert!(dialed.is_err());
            assert_eq!(accepted.err().unwrap().is::<Stranger>(), counts);
        }
    }

    #[tokio::test]
    async fn only_the_operators_warrant_for_its_own_site_stops_a_node() {
        let secrets = crate::Secrets::generate();
        let own = Handshake { secrets: Keyring::new(Default::default(), secrets.for_node()).into(), ..node("A-1") };
        let stops = async |token: &str, site| {
            own.is_shown_warrant(&mut &warrant::sign(token.as_bytes(), None, site).0[..]).await
        };
        assert!(stops(&secrets.placement_token, "A").await);
        assert!(!stops(&secrets.placement_token, "B").await);
        assert!(!stops(&secrets.node_secret, "A").await);
        assert!(!own.is_shown_warrant(&mut &[][..]).await);
    }

    #[tokio::test]
    async fn two_releases_connect_if_each_knows_the_format_in_force_at_the_other_or_say_what_to_do() {
        let meet = async |dialer, listener| {
            let (mut near, mut far) = tokio::io::duplex(1024);
            let [dialer, listener] = [("A-2", dialer), ("A-1", listener)].map(|(name, numbers): (_, [u16; 3])| {
                let [oldest, in_force, newest] = numbers.map(Format);
                let node = Handshake { formats: Formats { oldest, newest }, ..node(name) };
                node.directory.raise_format(in_force);
                node
            });
            let dial = async move {
                dialer.dial(&mut near, node("A-1").node, Purpose::Messages).await.map(|(_, newest)| newest)
            };
            let accept = async move { listener.accept(&mut far, no_rival).await.map(|(_, newest)| newest) };
            let (dialed, accepted) = tokio::join!(dial, accept);
            [dialed, accepted].map(|result| result.map(|it| it.0).map_err(|error| error.to_string()))
        };
        assert_eq!(meet([19, 20, 20], [20, 20, 21]).await, [Ok(21), Ok(20)]);
        assert_eq!(meet([20, 21, 21], [20, 20, 21]).await, [Ok(21), Ok(21)]);
        let [older, newer] = meet([19, 20, 20], [20, 21, 21]).await.map(Result::unwrap_err);
        assert!(older.ends_with("upgrade this node") && newer.ends_with("upgrade it"), "{older}; {newer}");
        // A node of the last release says that its oldest format is in force while its disk is empty.
        assert_eq!(meet([20, 20, 21], [21, 21, 22]).await, [Ok(22), Ok(21)]);
        let [too_old, _] = meet([19, 20, 20], [21, 21, 22]).await.map(Result::unwrap_err);
        assert!(too_old.ends_with("upgrade this node"), "{too_old}");
    }

    #[tokio::test]
    async fn a_node_from_before_version_ranges_is_refused_by_its_version() {
        let (mut near, mut far) = tokio::io::duplex(1024);
        near.write_all(&[&b"tidemark\0\x03"[..], &[0xff; 71]].concat()).await.unwrap();
        let error = node("A-1").accept(&mut far, no_rival).await.err().unwrap();
        assert!(error.to_string().contains("none after format 3"), "{error}");
    }

    #[tokio::test]
    async fn only_an_objection_of_tls_comes_with_advice_on_certificates() {
        let folder = tempfile::tempdir().unwrap();
        tls::Authority::load_or_generate(folder.path()).unwrap().issue(folder.path(), "A-1", &[]).unwrap();
        let node = Handshake { tls: Some(Certificates::load(folder.path(), "A-1").unwrap().into()), ..node("A-1") };
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        for (sent, has_advice) in [(&b"\x16\x03"[..], false), (MAGIC, true)] {
            TcpStream::connect(listener.local_addr().unwrap()).await.unwrap().write_all(sent).await.unwrap();
            let error = node.answer(listener.accept().await.unwrap().0, no_rival).await.err().unwrap();
            assert_eq!(format!("{error:#}").contains("certificates"), has_advice, "{error:#}");
        }
    }
}
