//! Goes through one owner's rows at one site, range by range, and judges the answers about each range.
//!
//! The ranges cover the whole key space, and the next table is the first that *any* node has rows of. So a row or a
//! table that the coordinator itself lacks is compared like any other.
//!
//! All members are asked about each range, but at first only one node of the owner's site, which may have many holders.
//! If it agrees, that is enough: its own site compares it with the other members. Otherwise the range is asked about
//! again, and of all that site's nodes.
//!
//! After a fragment's rows comes its change feed, by `seq`. Each site trims its feed in its own time, so a node may answer that the
//! first changes are gone. The others are then compared without it, and the next range begins no later than its feed does.
//! A feed can be far longer than its table, and where its ranges begin can be foreseen. So a check asks about several at once.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use tidemark_base::{Fragment, LayoutId, Moment, NodeId, OwnerId, Placement, SiteId, Span, Stage, TableId};
use tidemark_wire::compare::{Answer, CompareMessage, Digest, FeedRange, Finding, Question, Verdict, WalkPlace};

use super::digest::{BYTES_PER_ROW, is_full};
use super::report::table_name;
use super::responder::written_from;
use super::{Effect, NodeState, QuestionIds};
use crate::context::Context;
use crate::site::has_feed;

/// How often a range is asked about before the walk goes on without those who give no digest.
const TRIES_MAX: u32 = 3;
const RETRY_DELAY: Duration = Duration::from_millis(250);
/// How many times longer than the try before a node is given for a range of a feed.
const FEED_PATIENCE_GROWTH: u32 = 4;
/// How many ranges of a feed a check asks about, beyond the one that it judges next.
const ROUNDS_AHEAD_MAX: usize = 3;

pub(super) struct Walk {
    /// Its place among [`Walk::all`].
    pub number: u32,
    owner: OwnerId,
    /// The other site whose rows this site's are compared with, if there is one.
    pub writer: Option<SiteId>,
    /// What is left of the current fragment. `None` once the walk has ended.
    span: Option<Span>,
    /// Once the current fragment's rows are done: what is left of its feed. The end is fixed, so that writers cannot outrun the walk.
    feed: Option<FeedRange>,
    /// The table after the current one, once that is known.
    next_table: Option<TableId>,
    layouts_left: VecDeque<LayoutId>,
    /// Those of the listed layouts that stand for tables which the file does not name.
    kinds: Vec<LayoutId>,
    tries: u32,
    round: Option<Round>,
    /// About the next ranges of the feed. They are forgotten unless the walk goes on just where they begin.
    rounds_ahead: VecDeque<Round>,
    /// Whether the last range of this feed had as many changes as one may have, so that the next probably has too.
    is_feed_regular: bool,
    /// When the round times out or, between rounds, when the next may begin.
    due_at: Moment,
    /// These gave no digest in the last try at some range. Nobody waits for them until they give one again.
    unresponsive: BTreeSet<NodeId>,
}

/// One question, and the nodes that were asked it.
struct Round {
    question: Question,
    answers: BTreeMap<NodeId, Option<Answer>>,
    /// Those whose stores are unchecked copies, each with the member that it has its store from.
    copies: BTreeMap<NodeId, u8>,
    timeout_at: Moment,
}

/// What came of one round.
#[derive(Default)]
pub(super) struct RoundOutcome {
    pub rows_compared: u64,
    /// The work that it took each node, in rows.
    pub cost: u64,
    pub findings: Vec<(Fragment, Finding)>,
}

impl Walk {
    /// A walk for each owner of which `site` holds anything. The schema and the request ids are compared only among the members.
    pub fn all(context: &Context, is_home: impl Fn(OwnerId) -> bool) -> Vec<Self> {
        let (placement, site) = (context.placement(), context.site);
        let mut layouts = BTreeMap::<_, VecDeque<_>>::new();
        for (layout, owner, _) in placement.holdings(site) {
            layouts.entry(owner).or_default().push_back(layout);
        }
        for owner in placement.owners() {
            let homed = Fragment { table: TableId { layout: LayoutId::HOME, serial: 0 }, owner };
            // Every site would hold a copy, but only one that has been a home sends any rows or marks for it.
            let is_compared = owner == placement.owner_of(site) || is_home(owner);
            if is_compared && !placement.is_retired(site) && placement.holding(site, homed).is_some() {
                layouts.entry(owner).or_default().push_back(LayoutId::HOME);
            }
        }
        let writer = |owner| writer_to_compare_with(placement, site, owner);
        let mut walks = vec![Self::new(Fragment::SCHEMA.owner, None, [LayoutId::SCHEMA].into())];
        // Request ids are under no read rule, so those that an heir inherits must have ceased to arrive.
        let is_at_rest = context.stage() == Stage::Settled && placement.spec().loss.is_none();
        let inherits =
            |owner| is_at_rest && context.holding(Fragment::requests(owner)).is_some_and(|it| it.is_writable());
        for owner in placement.owners().filter(|&owner| owner == placement.owner_of(site) || inherits(owner)) {
            match writer(owner) {
                Some(_heir) => walks.push(Self::new(owner, None, [LayoutId::REQUESTS].into())),
                None => layouts.entry(owner).or_default().push_back(LayoutId::REQUESTS),
            }
        }
        walks.extend(layouts.into_iter().map(|(owner, layouts)| Self::new(owner, writer(owner), layouts)));
        walks.iter_mut().zip(0..).for_each(|(walk, number)| walk.number = number);
        walks
    }

    fn new(owner: OwnerId, writer: Option<SiteId>, mut layouts_left: VecDeque<LayoutId>) -> Self {
        layouts_left.make_contiguous().sort();
        let kinds = layouts_left.iter().copied().filter(|&layout| layout == layout.unless_named()).collect();
        let unresponsive = BTreeSet::new();
        let mut walk = Self {
            number: 0,
            owner,
            writer,
            span: None,
            feed: None,
            next_table: None,
            layouts_left,
            kinds,
            tries: 0,
            round: None,
            rounds_ahead: VecDeque::new(),
            is_feed_regular: false,
            due_at: Moment(0),
            unresponsive,
        };
        walk.go_to_table(None);
        walk
    }

    pub fn place(&self) -> Option<WalkPlace> {
        let span = self.span.as_ref()?;
        let (fragment, feed, next_table) = (span.fragment(), self.feed, self.next_table);
        Some(WalkPlace { fragment, key: span.start.slice(fragment.prefix().len()..), feed, next_table })
    }

    /// Has a new walk start at `place`, if that is on its way.
    pub fn skip_to(&mut self, context: &Context, WalkPlace { fragment, key, feed, next_table }: WalkPlace) -> bool {
        let is_held = |table| context.holding(Fragment { table, owner: self.owner }).is_some();
        let is_on_way = fragment.owner == self.owner && is_held(fragment.table) && next_table.is_none_or(is_held);
        if is_on_way {
            self.layouts_left.retain(|&later| later > fragment.table.layout);
            self.span = Some(Span { start: fragment.key(&key), end: fragment.span().end });
            (self.feed, self.next_table) = (feed, next_table);
        }
        is_on_way
    }

    pub fn has_ended(&self) -> bool {
        self.span.is_none()
    }

    /// The nodes for which it has ceased to wait.
    pub fn silent(&self) -> impl Iterator<Item = NodeId> {
        self.unresponsive.iter().copied()
    }

    pub fn expect_silence(&mut self, node: NodeId) {
        self.unresponsive.insert(node);
    }

    pub fn is_asking(&self) -> bool {
        self.round.is_some()
    }

    /// When to call [`Walk::ask`] or, while it is asking, [`Walk::conclude`].
    pub fn due_at(&self) -> Moment {
        self.due_at
    }

    pub fn ask(
        &mut self,
        node: NodeState,
        ids: &mut QuestionIds,
        (rows_max, is_check): (u32, bool),
        effects: &mut Vec<Effect>,
    ) {
        let after_seq = |feed: Option<FeedRange>| feed.map(|feed| feed.after_seq);
        let is_next = |round: &Round| after_seq(round.question.feed) == after_seq(self.feed);
        if self.tries > 0 || !self.rounds_ahead.front().is_some_and(is_next) {
            self.rounds_ahead.clear();
        }
        let round = self.rounds_ahead.pop_front();
        let round = round.unwrap_or_else(|| self.begin_round(node, ids.next(), (rows_max, self.feed), effects));
        if let Some(feed) = self.feed.filter(|_| is_check && self.is_feed_regular && self.tries == 0) {
            for count in self.rounds_ahead.len() + 1..=ROUNDS_AHEAD_MAX {
                let after_seq = feed.after_seq + count as u64 * u64::from(round.question.rows_max);
                let range = (round.question.rows_max, Some(FeedRange { after_seq, ..feed }));
                let ahead = self.begin_round(node, ids.next(), range, effects);
                self.rounds_ahead.push_back(ahead);
            }
        }
        self.due_at = if round.is_answered(&self.unresponsive) { node.now } else { round.timeout_at };
        self.round = Some(round);
    }

    fn begin_round(
        &self,
        node: NodeState,
        id: u64,
        (rows_max, feed): (u32, Option<FeedRange>),
        effects: &mut Vec<Effect>,
    ) -> Round {
        let (context, view) = (node.context(), node.view);
        let span = self.span.clone().expect("a walk that has ended asks nothing");
        let fragment = span.fragment();
        let holding = context.holding(fragment).expect("it walks over what the site holds");
        let complete = view.frontier.complete_through(context.placement(), holding, fragment);
        // A copy that has stalled can be read only at its pin.
        let at = view.retention.readable_at_or_before(complete).unwrap_or(complete);
        // While a member replays its log, its store may have later changes of the catalog than it knows of.
        let at = if fragment.is_catalog() { view.frontier.changes.last_position() } else { at };
        let schema = view.frontier.changes.adopted;
        let feed = feed.map(|feed| FeedRange { through: feed.through.min(at), ..feed });
        let question = Question { id, span, at, written_from: written_from(node, fragment), rows_max, schema, feed };

        let asked = context.placement().nodes(node.id.site).chain(self.nodes_to_ask_at_writer(context.placement(), id));
        let answers: BTreeMap<_, _> = asked.map(|asked| (asked, None)).collect();
        effects.extend(answers.keys().map(|&to| Effect::Send(to, CompareMessage::Ask(question.clone()))));
        let round_trip = self.writer.map_or(Duration::ZERO, |writer| context.plan.round_trip(node.id.site, writer));
        // A node may wait for its copy to become complete, and then as long again for its disk.
        let lag = context.plan.lag(self.writer.unwrap_or(node.id.site)).max(context.plan.lag(node.id.site));
        // To find its place in a feed, a node reads some pages whole, and each may be a row of many megabytes. One that is down
        // has mostly been found out over the rows.
        let patience = if feed.is_some() { FEED_PATIENCE_GROWTH.pow(self.tries) } else { 1 };
        Round {
            question,
            answers,
            copies: BTreeMap::new(),
            timeout_at: node.now + 2 * patience * context.tuning.timeouts.wait_max + lag + round_trip,
        }
    }

    pub fn awaits(&self, from: NodeId, question: u64) -> bool {
        let mut rounds = self.round.iter().chain(&self.rounds_ahead);
        rounds.any(|round| round.question.id == question && round.answers.get(&from) == Some(&None))
    }

    /// `from` has just answered `question`. The questions that were put to it later may have been queuing behind that.
    pub fn wait_for_queue(&mut self, from: NodeId, question: u64, until: Moment) {
        for round in self.round.iter_mut().chain(&mut self.rounds_ahead) {
            let is_later = round.question.id.wrapping_sub(question).cast_signed() > 0;
            if is_later && round.timeout_at < until && round.answers.get(&from) == Some(&None) {
                round.timeout_at = until;
            }
        }
        if let Some(round) = self.round.as_ref().filter(|round| round.timeout_at == until)
            && !round.is_answered(&self.unresponsive)
        {
            self.due_at = until;
        }
    }

    pub fn handle_answer(&mut self, now: Moment, from: NodeId, question: u64, answer: &Answer, copy_of: Option<u8>) {
        if is_informative(answer) {
            self.unresponsive.remove(&from);
        }
        let mut rounds = self.round.iter_mut().chain(&mut self.rounds_ahead);
        let Some(round) = rounds.find(|round| round.question.id == question) else { return };
        if let Some(slot) = round.answers.get_mut(&from).filter(|_| round.question.admits(answer)) {
            slot.get_or_insert_with(|| answer.clone());
            round.copies.extend(copy_of.map(|source| (from, source)));
        }
        if self.round.as_ref().is_some_and(|round| round.is_answered(&self.unresponsive)) {
            self.due_at = now;
        }
    }

    /// Ends the round, with the answers that have come.
    pub fn conclude(&mut self, node: NodeState, effects: &mut Vec<Effect>) -> RoundOutcome {
        let round = self.round.take().expect("it is asking");
        let (fragment, answers) = (round.question.fragment(), || round.answers.values().flatten());
        self.due_at = node.now;
        if answers().any(|answer| *answer == Answer::Dropped) {
            self.go_to_table(fragment.table.serial.checked_add(1).map(|serial| TableId { serial, ..fragment.table }));
            return RoundOutcome::default();
        }
        let shortened = answers().filter_map(|answer| if let Answer::Shorten(end) = answer { Some(end) } else { None });
        if let Some(end) = shortened.min() {
            self.span = Some(Span { start: round.question.span.start.clone(), end: end.clone() });
            return RoundOutcome { cost: round.question.rows_max.into(), ..RoundOutcome::default() };
        }

        let placement = node.context().placement();
        let mut findings = judge(placement, node.id.site, self.writer, &round);
        findings.retain(|finding| !round.is_explained_by_trimming(finding));
        let agreed = round.majority(placement, node.id.site);
        if let Some(FeedRange { after_seq, .. }) = round.question.feed
            && findings
                .iter()
                .any(|it| matches!(it, Finding::Outvoted(_) | Finding::Disputed | Finding::Differs { .. }))
        {
            tracing::error!(table = table_name(node, fragment), after_seq, "change feeds differ");
        }
        for finding in &findings {
            if let (Finding::Outvoted(member), Some(agreed)) = (finding, agreed)
                && let Some(heard) = round.digest_of(*member)
            {
                let verdict = Verdict { majority: agreed.clone(), heard: heard.clone() };
                effects.push(Effect::Send(*member, CompareMessage::Outvoted(round.question.clone(), verdict)));
            }
        }
        let digest = agreed.or_else(|| round.digests().map(|(_, digest)| digest).min_by_key(|digest| &digest.end));
        let cost = digest.map_or(0, |digest| u64::from(digest.rows).max(digest.bytes / BYTES_PER_ROW));
        self.tries += 1;
        let mut rows_compared = 0;
        if self.tries < TRIES_MAX && findings.iter().any(|finding| self.is_worth_a_retry(placement, finding)) {
            findings.retain(|finding| matches!(finding, Finding::Outvoted(_) | Finding::Differs { .. }));
            self.due_at = node.now + RETRY_DELAY;
        } else {
            let failed = round.answers.iter().filter(|(_, answer)| !answer.as_ref().is_some_and(is_informative));
            self.unresponsive.extend(failed.map(|(&node, _)| node));
            match self.feed {
                Some(feed) => self.go_past_changes(&round, feed, digest),
                None => {
                    rows_compared = digest.map_or(0, |digest| digest.rows.into());
                    self.go_past(node.context(), &round, digest.map(|digest| digest.end.clone()));
                }
            }
        }
        RoundOutcome { rows_compared, cost, findings: findings.into_iter().map(|found| (fragment, found)).collect() }
    }

    fn nodes_to_ask_at_writer(&self, placement: &Placement, question: u64) -> Vec<NodeId> {
        let all: Vec<_> = self.writer.into_iter().flat_map(|writer| placement.nodes(writer)).collect();
        let responsive: Vec<_> = all.iter().copied().filter(|node| !self.unresponsive.contains(node)).collect();
        if self.tries > 0 || responsive.is_empty() {
            return all;
        }
        vec![responsive[(question % responsive.len() as u64) as usize]]
    }

    fn is_worth_a_retry(&self, placement: &Placement, finding: &Finding) -> bool {
        match *finding {
            // The message that tells it so may be lost.
            Finding::Outvoted(_) | Finding::Disputed => true,
            Finding::Differs { .. } => false,
            Finding::MemberNotCompared(member) => !self.unresponsive.contains(&member),
            Finding::WriterNotCompared(writer) => {
                placement.nodes(writer).any(|node| !self.unresponsive.contains(&node))
            }
        }
    }

    /// `end` is how far the round got. Without any digest, there is no telling what else the layout holds.
    fn go_past(&mut self, context: &Context, round: &Round, end: Option<Bytes>) {
        let (fragment, has_digest) = (round.question.fragment(), end.is_some());
        let fragment_end = fragment.span().end;
        match end {
            Some(start) if start < fragment_end => {
                (self.span, self.tries) = (Some(Span { start, end: fragment_end }), 0)
            }
            _ => {
                let next_tables = round.answers.values().filter_map(|answer| match answer {
                    Some(Answer::Digest { next_table, .. }) => *next_table,
                    _ => None,
                });
                self.next_table = next_tables.min().and_then(|table| self.first_held_from(context, table));
                if has_digest && has_feed(fragment) {
                    (self.feed, self.tries) = (Some(FeedRange { after_seq: 0, through: round.question.at }), 0);
                } else {
                    self.go_to_table(self.next_table);
                }
            }
        }
    }

    fn go_past_changes(&mut self, round: &Round, feed: FeedRange, digest: Option<&Digest>) {
        let reached = digest.filter(|it| is_full(&round.question, it)).map(|it| feed.after_seq + u64::from(it.rows));
        self.is_feed_regular = digest.is_some_and(|it| it.rows == round.question.rows_max);
        match round.feeds_gone().map(|(_, through_seq)| through_seq).chain(reached).min() {
            Some(after_seq) => (self.feed, self.tries) = (Some(FeedRange { after_seq, ..feed }), 0),
            None => self.go_to_table(self.next_table),
        }
    }

    /// Where the walk goes on if `next` is the next table with rows, unless a listed layout comes first. The tables that the
    /// file does not name have layouts of their own, which only the stores know.
    fn first_held_from(&self, context: &Context, next: TableId) -> Option<TableId> {
        let current = self.span.as_ref()?.fragment().table.layout;
        let kind = next.layout.unless_named();
        if next.layout == current {
            // Receipts end the layout of the request ids. They come from other sites, and under no read rule.
            return Some(next).filter(|&table| !Fragment { table, owner: self.owner }.is_receipts());
        }
        let is_held = |&table: &TableId| context.holding(Fragment { table, owner: self.owner }).is_some();
        let later = (next.layout.0..u16::MAX).map(|layout| TableId { layout: LayoutId(layout + 1), serial: 0 });
        let mut alike = [next].into_iter().chain(later).take_while(|table| table.layout.unless_named() == kind);
        self.kinds.contains(&kind).then(|| alike.find(is_held))?
    }

    /// To `next`, or to the start of the next listed layout if that comes first.
    fn go_to_table(&mut self, next: Option<TableId>) {
        let listed = self.layouts_left.front().map(|&layout| TableId { layout, serial: 0 });
        let table = next.into_iter().chain(listed).min();
        if table == listed {
            self.layouts_left.pop_front();
        }
        self.span = table.map(|table| Fragment { table, owner: self.owner }.span());
        (self.feed, self.tries, self.is_feed_regular) = (None, 0, false);
        self.rounds_ahead.clear();
    }
}

impl Round {
    fn is_answered(&self, unresponsive: &BTreeSet<NodeId>) -> bool {
        self.answers.iter().all(|(asked, answer)| answer.is_some() || unresponsive.contains(asked))
    }

    fn digests(&self) -> impl Iterator<Item = (NodeId, &Digest)> {
        self.answers.iter().filter_map(|(&node, answer)| Some((node, answer.as_ref()?.digest()?)))
    }

    fn digest_of(&self, node: NodeId) -> Option<&Digest> {
        self.answers.get(&node)?.as_ref()?.digest()
    }

    fn feeds_gone(&self) -> impl Iterator<Item = (NodeId, u64)> {
        self.answers.iter().filter_map(|(&node, answer)| match answer {
            Some(Answer::FeedGone(through_seq)) => Some((node, *through_seq)),
            _ => None,
        })
    }

    /// Changes that a node does not have are no changes that it could give wrongly.
    fn is_explained_by_trimming(&self, finding: &Finding) -> bool {
        match *finding {
            Finding::MemberNotCompared(member) => self.feeds_gone().any(|(node, _)| node == member),
            Finding::WriterNotCompared(_) => self.feeds_gone().next().is_some(),
            Finding::Outvoted(_) | Finding::Disputed | Finding::Differs { .. } => false,
        }
    }

    fn digests_from(&self, site: SiteId) -> impl Iterator<Item = &Digest> {
        self.digests().filter(move |(node, _)| node.site == site).map(|(_, digest)| digest)
    }

    /// Whether any two of the members of `site` that gave `digest` have come by their rows apart.
    fn is_corroborated(&self, site: SiteId, digest: &Digest) -> bool {
        let voters = self.digests().filter(|&(node, other)| node.site == site && other == digest);
        BTreeSet::from_iter(voters.map(|(node, _)| self.copies.get(&node).copied().unwrap_or(node.member))).len() > 1
    }

    /// The digest that more than half of all of a site's members have given, whether or not the rest have answered.
    fn majority(&self, placement: &Placement, site: SiteId) -> Option<&Digest> {
        let votes_for = |digest: &Digest| self.digests_from(site).filter(|&other| other == digest).count();
        self.digests_from(site).find(|digest| votes_for(digest) > placement.nodes(site).len() / 2)
    }
}

pub(super) fn is_informative(answer: &Answer) -> bool {
    matches!(answer, Answer::Digest { .. } | Answer::Feed(_) | Answer::FeedGone(_))
}

/// All that keeps a round from showing that every copy is the same.
fn judge(placement: &Placement, site: SiteId, writer: Option<SiteId>, round: &Round) -> Vec<Finding> {
    let (agreed, mut findings) = (round.majority(placement, site), Vec::new());
    let decisive = agreed.filter(|agreed| round.is_corroborated(site, agreed));
    for member in placement.nodes(site) {
        match round.digest_of(member) {
            None => findings.push(Finding::MemberNotCompared(member)),
            Some(digest) if decisive.is_some_and(|agreed| agreed != digest) => {
                findings.push(Finding::Outvoted(member));
            }
            Some(_) => {}
        }
    }
    let first = round.digests_from(site).next();
    if decisive.is_none() && round.digests_from(site).any(|digest| Some(digest) != first) {
        findings.push(Finding::Disputed);
    }
    if let Some(writer) = writer {
        match (agreed, round.majority(placement, writer)) {
            (Some(ours), Some(theirs)) if ours != theirs => {
                findings.push(Finding::Differs { writer, at: round.question.at });
            }
            (Some(ours), _) if round.digests_from(writer).any(|theirs| theirs == ours) => {}
            _ => findings.push(Finding::WriterNotCompared(writer)),
        }
    }
    findings
}

/// The next of the owner's writers after `site`, going round. So a group's members form a ring, in which each is
/// compared with two others and none is taken to be the one that is right.
fn writer_to_compare_with(placement: &Placement, site: SiteId, owner: OwnerId) -> Option<SiteId> {
    let others = || placement.writers(owner).iter().copied().filter(|&writer| writer != site);
    others().find(|&writer| placement.is_above(site, writer)).or_else(|| others().next())
}
