//! Two nodes prove to each other that they know the node secret, and agree on the version and the placement.
//!
//! Each sends a greeting of a fixed size, with a fresh nonce. Then each sends an HMAC of its role and both greetings,
//! so a proof can be neither replayed nor reflected. The dialer goes first: a stranger who dials learns nothing to
//! test guesses against. This keeps out strangers and misconfigured nodes, but not someone who can alter traffic, nor
//! one node that claims to be another. For those, TLS goes beneath, and the claim must match the certificate.

use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use bytes::Buf;
use ring::{digest, hmac};
use tidemark_base::{NodeId, Plan, SiteId};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;

use super::Wire;
use crate::config::Config;
use crate::secrets::random_bytes;
use crate::tls::{self, Credentials};

const MAGIC: &[u8; 8] = b"tidemark";
/// Raise this with any change to the greeting, the frames or the messages in them.
const VERSION: u16 = 3;
/// The magic and the version, which every version's greeting starts with.
const OPENING_BYTES: usize = MAGIC.len() + size_of::<u16>();
const GREETING_BYTES: usize = 81;
const PROOF_BYTES: usize = 32;

/// What the dialer wants the connection for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    Messages = 0,
    Snapshot = 1,
}

/// A connection that another node has dialed, once it has proved who it is.
pub struct Call {
    pub peer: NodeId,
    pub purpose: Purpose,
    pub wire: Wire,
}

pub struct Handshake {
    node: NodeId,
    key: hmac::Key,
    placement_digest: digest::Digest,
    /// By site.
    node_counts: Vec<u8>,
    plan: Arc<Plan>,
    tls: Option<Arc<Credentials>>,
}

/// After the magic and the version: the site (2 bytes), the member (1), the purpose (4), the placement's digest (32)
/// and the nonce (32).
type Greeting = [u8; GREETING_BYTES];

impl Handshake {
    pub fn new(config: &Config) -> Self {
        let spec = config.plan.placement.spec();
        let encoded = postcard::to_stdvec(spec).expect("postcard can encode a placement");
        Self {
            node: config.node,
            key: hmac::Key::new(hmac::HMAC_SHA256, config.secrets.node_secret.as_bytes()),
            placement_digest: digest::digest(&digest::SHA256, &encoded),
            node_counts: spec.sites.iter().map(|&(_, count)| count).collect(),
            plan: config.plan.clone(),
            tls: config.tls.clone(),
        }
    }

    pub async fn call(&self, mut socket: TcpStream, peer: NodeId, purpose: Purpose) -> anyhow::Result<Wire> {
        let Some(credentials) = &self.tls else {
            self.dial(&mut socket, peer, purpose).await?;
            return Ok(Wire::plain(socket.into_std()?));
        };
        let connected = credentials.dialer.connect(&self.plan.placement.node_name(peer), socket).await;
        let mut stream = connected.map_err(explain_tls_failure)?;
        self.dial(&mut stream, peer, purpose).await?;
        Ok(Wire::encrypted(stream.into())?)
    }

    pub async fn answer(&self, mut socket: TcpStream) -> anyhow::Result<Call> {
        let Some(credentials) = &self.tls else {
            let (peer, purpose) = self.accept(&mut socket).await?;
            return Ok(Call { peer, purpose, wire: Wire::plain(socket.into_std()?) });
        };
        let mut stream = credentials.peers.accept(socket).await.map_err(explain_tls_failure)?;
        let (peer, purpose) = self.accept(&mut stream).await?;
        let chain = stream.get_ref().1.peer_certificates().unwrap_or_default();
        tls::check_identity(chain, &self.plan.placement.node_name(peer))?;
        Ok(Call { peer, purpose, wire: Wire::encrypted(stream.into())? })
    }

    async fn dial<S>(&self, stream: &mut S, peer: NodeId, purpose: Purpose) -> anyhow::Result<()>
    where
        S: AsyncRead + AsyncWrite + Unpin,
    {
        let (ours, theirs) = self.exchange_greetings(stream, purpose).await?;
        ensure!(self.check(&theirs)?.0 == peer, "another node of the cluster listens at its address");
        stream.write_all(hmac::sign(&self.key, &transcript(b"dialer", &ours, &theirs)).as_ref()).await?;
        stream.flush().await?;
        self.check_proof(stream, &transcript(b"listener", &ours, &theirs)).await
    }

    async fn accept<S>(&self, stream: &mut S) -> anyhow::Result<(NodeId, Purpose)>
    where
        S: AsyncRead + AsyncWrite + Unpin,
    {
        let (ours, theirs) = self.exchange_greetings(stream, Purpose::Messages).await?;
        let claim = self.check(&theirs)?;
        self.check_proof(stream, &transcript(b"dialer", &theirs, &ours)).await?;
        stream.write_all(hmac::sign(&self.key, &transcript(b"listener", &theirs, &ours)).as_ref()).await?;
        stream.flush().await?;
        Ok(claim)
    }

    async fn exchange_greetings<S>(&self, stream: &mut S, purpose: Purpose) -> anyhow::Result<(Greeting, Greeting)>
    where
        S: AsyncRead + AsyncWrite + Unpin,
    {
        let fields: [&[u8]; _] = [
            MAGIC,
            &VERSION.to_be_bytes(),
            &self.node.site.0.to_be_bytes(),
            &[self.node.member],
            &(purpose as u32).to_be_bytes(),
            self.placement_digest.as_ref(),
            &random_bytes::<32>(),
        ];
        let ours: Greeting = fields.concat().try_into().expect("the fields fill a greeting");
        stream.write_all(&ours).await?;
        stream.flush().await?;

        // Another version's greeting may have another size.
        let mut theirs = [0; GREETING_BYTES];
        let (start, rest) = theirs.split_at_mut(OPENING_BYTES);
        stream.read_exact(start).await?;
        ensure!(start.starts_with(MAGIC), "it is not a Tidemark node's peer port");
        let version = (&start[MAGIC.len()..]).get_u16();
        ensure!(version == VERSION, "it speaks version {version} of the peer protocol, and this node {VERSION}");
        stream.read_exact(rest).await?;
        Ok((ours, theirs))
    }

    /// Who the other end says it is, and what it wants.
    fn check(&self, greeting: &Greeting) -> anyhow::Result<(NodeId, Purpose)> {
        let mut fields = &greeting[OPENING_BYTES..];
        let peer = NodeId { site: SiteId(fields.get_u16()), member: fields.get_u8() };
        let purpose = match fields.get_u32() {
            0 => Purpose::Messages,
            1 if peer.site == self.node.site => Purpose::Snapshot,
            _ => bail!("it asks for something that it may not have"),
        };
        ensure!(
            fields.starts_with(self.placement_digest.as_ref()),
            "it was started with a different cluster file: the sites, their order, the groups or the copies differ"
        );
        let exists = self.node_counts.get(peer.site.index()).is_some_and(|&count| peer.member < count);
        ensure!(exists && peer != self.node, "it does not name another node of the cluster");
        Ok((peer, purpose))
    }

    async fn check_proof(&self, stream: &mut (impl AsyncRead + Unpin), transcript: &[u8]) -> anyhow::Result<()> {
        let mut proof = [0; PROOF_BYTES];
        stream.read_exact(&mut proof).await.context("it hung up; if this goes on, compare the nodes' node_secret")?;
        ensure!(hmac::verify(&self.key, transcript, &proof).is_ok(), "it does not have this node's node_secret");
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

fn transcript(role: &[u8], dialer: &Greeting, listener: &Greeting) -> Vec<u8> {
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
        accepted.map(|(peer, _)| peer).map_err(|error| error.to_string())
    }

    #[tokio::test]
    async fn only_a_node_of_the_same_cluster_gets_in() {
        let (neighbour, distant) = (node("A-2"), node("B-2"));
        assert_eq!(meet(&distant, "A-1", Purpose::Messages).await, Ok(distant.node));
        assert_eq!(meet(&neighbour, "A-1", Purpose::Snapshot).await, Ok(neighbour.node));
        assert!(meet(&distant, "A-1", Purpose::Snapshot).await.is_err());
        assert!(meet(&distant, "A-2", Purpose::Messages).await.is_err());

        let stranger = Handshake { key: hmac::Key::new(hmac::HMAC_SHA256, b"a guess"), ..node("A-2") };
        assert!(meet(&stranger, "A-1", Purpose::Messages).await.unwrap_err().contains("node_secret"));
        let misplaced = Handshake { placement_digest: digest::digest(&digest::SHA256, b"other"), ..node("A-2") };
        assert!(meet(&misplaced, "A-1", Purpose::Messages).await.unwrap_err().contains("different cluster file"));
        let invented = Handshake { node: NodeId { site: SiteId(7), member: 0 }, ..node("A-2") };
        assert!(meet(&invented, "A-1", Purpose::Messages).await.unwrap_err().contains("does not name"));
    }

    #[tokio::test]
    async fn only_an_objection_of_tls_comes_with_advice_on_certificates() {
        let folder = tempfile::tempdir().unwrap();
        tls::Authority::load_or_generate(folder.path()).unwrap().issue(folder.path(), "A-1", &[]).unwrap();
        let node = Handshake { tls: Some(Credentials::load(folder.path(), "A-1").unwrap().into()), ..node("A-1") };
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        for (sent, has_advice) in [(&b"\x16\x03"[..], false), (MAGIC, true)] {
            TcpStream::connect(listener.local_addr().unwrap()).await.unwrap().write_all(sent).await.unwrap();
            let error = node.answer(listener.accept().await.unwrap().0).await.err().unwrap();
            assert_eq!(format!("{error:#}").contains("certificates"), has_advice, "{error:#}");
        }
    }
}
