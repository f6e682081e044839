//! Decides whose word is taken about the schema, where the cluster file lets only some sites change it.
//!
//! Every site votes and passes changes on, but only a listed site proposes and decides. Its own messages are believed, since
//! the peer port has authenticated it. A change that comes through any other site must bear a listed site's signature.
//!
//! Without certificates there are no signatures. The list then keeps out mistakes, such as a node with another cluster file,
//! but not an attacker, who could pass for a listed node anyway.

use std::sync::Arc;

use tidemark_base::{SiteId, encoding};
use tidemark_wire::schema::{Attested, Content, SchemaChange, Signature};

use crate::Notary;
use crate::context::Context;
use crate::site::SchemaState;

pub(in crate::leader) struct Trust {
    context: Arc<Context>,
}

/// What a signature says of a change.
#[derive(Clone, Copy)]
pub(in crate::leader) enum Claim {
    Proposed = 0,
    Decided = 1,
}

impl Trust {
    pub fn new(context: Arc<Context>) -> Self {
        Self { context }
    }

    pub fn attest(&self, change: Arc<SchemaChange>, claim: Claim) -> Attested {
        let sign = |(signer, notary): &(_, Arc<dyn Notary>)| Signature {
            signer: *signer,
            bytes: notary.sign(&claim.about(&change)),
        };
        Attested { signature: self.context.notary.as_ref().map(sign), change }
    }

    /// Whether `content` is well formed, and `from` may say it.
    pub fn admits(&self, from: SiteId, content: &Content, own: &SchemaState) -> bool {
        // A proposal that this site has made or accepted needs no signature, and its own may be from an earlier authority.
        let is_known = |it: &Attested| {
            let known = own.prepared.iter().map(|(it, _)| it).chain(own.vote.accepted.iter().map(|(_, it)| it));
            known.map(|known| encoding::encode(&*known.change)).any(|known| known == encoding::encode(&*it.change))
        };
        let is_listed = |site| self.context.plan.may_administer(site);
        match content {
            Content::Solicit(ballot) => ballot.is_none_or(|ballot| ballot.site == from && is_listed(from)),
            Content::Propose(ballot, it) => {
                ballot.site == from && is_listed(from) && self.believes(from, it, Claim::Proposed, own)
            }
            Content::Report(report) => {
                report.proposal.iter().all(|it| self.believes(from, it, Claim::Proposed, own) || is_known(it))
            }
            Content::Decided(changes) => changes.iter().all(|it| self.believes(from, it, Claim::Decided, own)),
            Content::Fence(fence) => is_listed(from) || fence.keys.is_empty(),
            Content::Renew => is_listed(from),
            Content::Plead => true,
        }
    }

    pub(super) fn believes(
        &self,
        from: SiteId,
        Attested { change, signature }: &Attested,
        claim: Claim,
        own: &SchemaState,
    ) -> bool {
        let plan = &self.context.plan;
        // What a site proposed before it was taken off the list is still among the votes, and must be finished.
        let was_listed = |site| plan.may_administer(site) || own.was_demoted(site);
        let is_vouched_for = || match (&self.context.notary, signature) {
            (None, _) => was_listed(change.origin),
            (Some((_, notary)), Some(Signature { signer, bytes })) => {
                was_listed(signer.site)
                    && notary.verify(
                        &plan.placement.node_name(*signer),
                        &claim.about(change),
                        bytes,
                        change.position().tick,
                    )
            }
            (Some(_), None) => false,
        };
        // Checking a large plan takes long, and a proposal comes several times.
        let is_checked = own.vote.accepted.as_ref().is_some_and(|(_, it)| it.change.decree == change.decree);
        change.is_well_formed()
            && (plan.may_administer(from) || is_vouched_for())
            && change.decree.iter().all(|decree| is_checked || change.number <= own.adopted || decree.is_well_formed())
    }
}

impl Claim {
    fn about(self, change: &SchemaChange) -> Vec<u8> {
        encoding::encode(&(self as u8, change))
    }
}
