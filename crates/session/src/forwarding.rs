//! What a connection and a node remember of the transactions that they have sent to other sites.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tidemark_base::{Position, SiteId, Workload};
use tidemark_core::ReadRequest;
use tidemark_executor::Call;
use tidemark_sql::{Demand, Shortfall};

use crate::Location;
use crate::forecast::BlockKind;
use crate::job::{Attempt, Progress};
use crate::transaction::{Cause, Conclusion};

/// A connection stops scouting after this many writes in a row have been its own site's.
const SCOUTED_WRITES: u8 = 16;
const KINDS_MAX: usize = 1024;
/// A kind of call that draws more than this is not worth the gaps that a wrong guess would leave.
const USUAL_DRAWS_MAX: u64 = 64;

/// By site, the position of the last write that was forwarded there.
type LastWrites = Arc<BTreeMap<SiteId, Position>>;

/// A node's.
#[derive(Default)]
pub struct Forwarded {
    last_writes: Mutex<LastWrites>,
    /// What calls of each kind have lacked at their owners, where this site has no copy on which to count that.
    draws: Mutex<FxHashMap<BlockKind, Vec<Demand>>>,
}

/// A connection's.
#[derive(Default)]
pub struct Trips {
    last_writes: LastWrites,
    writes_to_scout: u8,
    /// How many of its blocks in a row have lost at another site.
    losses: u8,
}

/// What a transaction is told of both, when it begins.
#[derive(Clone)]
pub struct Memory {
    pub own: LastWrites,
    pub of_node: LastWrites,
    pub scouts: bool,
    /// Every third try of a block does without, in case it is the copy that misleads it.
    pub rehearses: bool,
}

impl Trips {
    /// None if the site forwards nothing, and this connection never has.
    pub fn recall(&self, Location { plan, site }: &Location, node: &Forwarded) -> Option<Box<Memory>> {
        (plan.forwards_writes(*site) || !self.last_writes.is_empty()).then(|| {
            let (own, of_node) = (self.last_writes.clone(), node.last_writes.lock().clone());
            Box::new(Memory { own, of_node, scouts: self.writes_to_scout > 0, rehearses: self.losses % 3 != 2 })
        })
    }

    /// `was_sent` says that the run was at a leader.
    pub fn note(&mut self, conclusion: &Conclusion, was_sent: bool, node: &Forwarded) {
        let (receipt, has_lost) = match conclusion {
            Conclusion::Committed(results) => (&results.receipt, false),
            Conclusion::Failed(Some(results), cause) => {
                (&results.receipt, matches!(cause, Cause::AnswerChanged { .. }))
            }
            _ => return,
        };
        let Some(site) = receipt.ran_at else {
            self.writes_to_scout = self.writes_to_scout.saturating_sub(was_sent.into());
            return;
        };
        (self.writes_to_scout, self.losses) = (SCOUTED_WRITES, if has_lost { self.losses % 3 + 1 } else { 0 });
        if let Conclusion::Committed(_) | Conclusion::Failed(_, Cause::AlreadyCommitted(_) | Cause::RequestIdUsed(_)) =
            conclusion
        {
            for last_writes in [&mut self.last_writes, &mut node.last_writes.lock()] {
                let last = Arc::make_mut(last_writes).entry(site).or_default();
                *last = receipt.position.max(*last);
            }
        }
    }
}

impl Forwarded {
    /// `call` has lacked these at its owner.
    pub(crate) fn note_draws(&self, call: &Call, demands: &[Demand]) {
        if call.supply.is_some() || demands.is_empty() || demands.iter().any(|it| it.count > USUAL_DRAWS_MAX) {
            return;
        }
        let mut draws = self.draws.lock();
        if draws.len() >= KINDS_MAX {
            draws.clear();
        }
        draws.insert(BlockKind::loosely_of(None, call), demands.to_vec());
    }

    /// A guess at what these numbered `calls` will lack, if they have been given no values yet. What they do not use is a gap.
    pub(crate) fn usual_draws<'a>(
        &self,
        calls: impl Iterator<Item = (usize, &'a Call)>,
        attempt: &Attempt,
    ) -> Option<Vec<(usize, Shortfall)>> {
        let usual = |(index, call): (usize, &Call)| {
            let demands = self.draws.lock().get(&BlockKind::loosely_of(None, call)).cloned();
            Some((index, Shortfall { demands: demands.filter(|_| call.supply.is_none())?, ..Shortfall::default() }))
        };
        let all = Some(Vec::from_iter(calls.filter_map(usual))).filter(|all| !all.is_empty())?;
        // A sequence may have been altered or dropped since.
        let (freshness, previous, workload) = (Default::default(), Position::MIN, Workload::Read);
        let request = ReadRequest { began: attempt.now, freshness, previous, workload };
        let demands = || all.iter().flat_map(|(_, it)| &it.demands);
        let checked = attempt.read(workload, request, |access| Ok(demands().all(|it| it.is_plain_in(access))));
        matches!(checked, Progress::Done(answer) if answer.value).then_some(all)
    }
}
