//! How a request travels to the site that owns the rows which it writes, and its outcome back. All of it is from format 12.
//!
//! ```text
//!   the client's node ── its leader ═══ the host, which led the owner's site when the request set out
//! ```

use std::time::Duration;

use bytes::Bytes;
use minicbor::{Decode, Encode};
use tidemark_base::{Moment, NodeId, SiteId, adapter};
use tidemark_consensus::{Incarnation, Term};

use crate::client::{Freshness, Request, Sender};

#[derive(Clone, Debug, Encode, Decode)]
pub enum ForwardingMessage {
    /// From a node to its leader: who leads `site`? `asked` is on the node's clock. There is no reply while that is not known.
    #[n(0)]
    AskForHost {
        #[n(0)]
        site: SiteId,
        #[n(1)]
        asked: Moment,
    },
    /// The reply. It has no host if `site` is unreachable.
    #[n(1)]
    Host {
        #[n(0)]
        site: SiteId,
        #[n(1)]
        asked: Moment,
        #[n(2)]
        host: Option<Host>,
    },
    #[n(2)]
    ToHost(#[n(0)] Box<Letter>),
    #[n(3)]
    ToClient(#[n(0)] Box<Letter>),
}

/// The one process that may run a request, as a ping of its own has named it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub struct Host {
    /// When it sent that ping, on its own clock. It takes no request whose stamp is older than it remembers.
    #[n(0)]
    pub stamp: Moment,
    #[n(1)]
    pub node: NodeId,
    /// Only one process ever leads a term.
    #[n(2)]
    pub term: Term,
}

/// Names a request in all its letters. The oldest stamps sort first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub struct Heading {
    #[n(0)]
    pub host: Host,
    #[n(1)]
    pub client: NodeId,
    #[n(2)]
    pub incarnation: Incarnation,
    #[n(3)]
    pub sequence: u64,
}

/// The program goes to the host in parts, and the encoded outcome comes back in the same way.
#[derive(Clone, Debug, Encode, Decode)]
pub struct Letter {
    #[n(0)]
    pub heading: Heading,
    /// How many bytes its sender has of those that come the other way. [`usize::MAX`] if it wants no more.
    #[n(1)]
    pub received: usize,
    #[n(2)]
    pub part: Option<Part>,
    /// With each part of a program.
    #[n(3)]
    pub terms: Option<Terms>,
    #[n(4)]
    pub is_cancelled: bool,
}

#[derive(Clone, Debug, Encode, Decode)]
pub struct Part {
    #[n(0)]
    pub offset: usize,
    #[n(1)]
    pub total: usize,
    #[cbor(n(2), with = "adapter")]
    pub bytes: Bytes,
}

/// All that another site may ask for of what a [`Request`] has.
#[derive(Clone, Copy, Debug, Default, Encode, Decode)]
pub struct Terms {
    #[n(0)]
    pub freshness: Freshness,
    #[n(1)]
    pub timeout: Option<Duration>,
    #[n(2)]
    pub awaits_standby: bool,
    /// Set unless the request [yields](Request::yields).
    #[n(3)]
    pub holds_writes: Option<()>,
}

impl Terms {
    /// The program of a `request`, and what goes with it.
    pub fn of(request: Request) -> (Bytes, Self) {
        // Every field is named, so that none which is added later can be forgotten.
        let Request {
            program,
            freshness,
            timeout,
            awaits_standby,
            yields,
            // No lease or window may keep the owner's own clients waiting for another site's link.
            queueing: _,
            is_retry: _,
            lease: _,
            uses: _,
            window: _,
            // These speak of its own site's copies and peers.
            peers: _,
            reliance: _,
            confirmed: _,
            // The owner decides in what order it serves other sites, and with what share of its threads.
            is_under_way: _,
            has_claims: _,
            sender: _,
            forward_to: _,
            unused: _,
            is_prompt: _,
        } = request;
        (program, Self { freshness, timeout, awaits_standby, holds_writes: (!yields).then_some(()) })
    }

    /// The request that the owner makes of them, on behalf of this `sender`.
    pub fn request(self, program: Bytes, sender: Sender) -> Request {
        let Self { freshness, timeout, awaits_standby, holds_writes } = self;
        let (yields, sender) = (holds_writes.is_none(), Some(sender));
        Request { program, freshness, timeout, awaits_standby, yields, sender, ..Request::default() }
    }
}
