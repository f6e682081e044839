//! Request ids: idempotency keys, which let a client repeat a transaction whose outcome it does not know.
//!
//! A used id is an ordinary row, read and written inside the transaction that it names. So the id is used up exactly
//! when that transaction commits, and two attempts that race are put in
//! order like any two writers of one row. The row holds the answers, for a repeat, and a [`Fingerprint`] of the
//! statements, so that another request under the same id is told so and does not get those answers.
//!
//! What a client sends after it has been shown an answer may depend on that answer. So such an attempt is known by its first query alone.
//!
//! A lost site's rows may survive without that row, or only some of them. So its heir [traces](Access::trace_request) each id.
//!
//! The schema may have changed by the time of a repeat, which may then have other values, or not compile at all. So the row also
//! has fingerprints that depend less on types, and the [`Signature`]s by which a session can read a repeat as it read the first.

mod brief;
mod early_answers;
mod plain;
mod settings;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use minicbor::{Decode, Encode};
use tidemark_base::encoding::Encodable;
use tidemark_base::{
    Access, Doubt, Fate, Format, Fragment, OwnerId, Position, Provenance, RequestRecord, Stop, Trace, adapter, encoding,
};
use tidemark_sql::Shortfall;
use tidemark_sql::advisory::LockCall;
use tidemark_value::Type;

pub use self::early_answers::EarlyAnswers;
use self::plain::plain_input;
use self::settings::counted_settings;
use crate::program::Destinations;
use crate::program::{Digest, digest, encode};
use crate::{Answer, Call, End, Identity, Input, Referring, Report, errors};

/// The most that is kept of a block's answers, or of those from before a SET.
const SHORT_ANSWERS_BYTES_MAX: usize = 4 << 10;

#[derive(Clone, Debug, Encode, Decode)]
pub struct RequestId {
    #[n(0)]
    name: String,
    #[n(1)]
    fingerprint: Fingerprint,
    /// Whether it wants the first attempt's answers, and leaves its own for a repeat. A block wants none.
    #[n(2)]
    repeats_answers: bool,
    /// Set if the transaction only read, and so has already run on the client's node.
    #[n(3)]
    read: Option<Box<FinishedRead>>,
    #[n(4)]
    rollbacks: Option<Digest>,
    #[n(5)]
    as_sent: Option<Fingerprint>,
    #[cbor(n(6), default)]
    signatures: Vec<Signature>,
    #[n(7)]
    across_types: Option<Fingerprint>,
    /// Whether the client has asked to commit, so that no more calls will come, even if this program does not commit.
    #[cbor(n(8), default)]
    is_whole: bool,
    #[cbor(n(9), default)]
    early_answers: EarlyAnswers,
    #[n(10)]
    with_pings: Option<Fingerprint>,
    /// How many of its calls have been answered.
    #[cbor(n(11), default)]
    answered: usize,
    #[cbor(n(12), default)]
    locks: Vec<LockUse>,
    #[n(13)]
    with_dropped: Option<WithDropped>,
    /// Set for a block that leaves its answers if they are short, for a repeat without BEGIN.
    #[cbor(n(14), default)]
    leaves_short_answers: bool,
    #[n(16)]
    rollbacks_with_pings: Option<Digest>,
    #[n(17)]
    with_lookups: Option<WithDropped>,
    /// For a program without calls: what the transaction has read of rows that other sites write.
    #[n(18)]
    copies_read: Option<Vec<Fragment>>,
    #[n(19)]
    pub(crate) referring: Option<Referring>,
    /// The first query, look-ups aside, of which its client has been shown this attempt's own answer.
    #[n(20)]
    first_shown: Option<usize>,
    /// Set if its program only queues for rows. It then asks nothing about the id.
    #[n(21)]
    pub(crate) only_to_fence: Option<()>,
    /// Set if its calls have [hints](settings): what it would be without those.
    #[n(25)]
    unhinted: Option<Box<Self>>,
}

/// The calls that a block has sent under savepoints, but that are not in its program: each timed out, was cancelled or refused, or came
/// behind one that failed. At another attempt they may run. Each has the number of the program's calls that came before it.
#[derive(Clone, Debug, Default)]
pub struct DroppedCalls(Vec<(usize, Arc<Call>)>);

impl DroppedCalls {
    pub fn add(&mut self, after: usize, calls: &[Call]) {
        self.0.extend(calls.iter().filter(|call| !call.is_lookup).map(|call| (after, Arc::new(call.clone()))));
    }
}

/// The like-named fields of a [`Header`], if the [`DroppedCalls`] count as calls that were rolled back.
#[derive(Clone, Debug, Encode, Decode)]
struct WithDropped {
    #[n(0)]
    fingerprint: Fingerprint,
    #[n(1)]
    rollbacks: Option<Digest>,
    #[n(2)]
    as_sent: Option<Fingerprint>,
    #[n(3)]
    across_types: Option<Fingerprint>,
    /// Of the dropped calls alone. Those have no answers, so each names a call beyond the last.
    #[cbor(n(4), default)]
    signatures: Vec<Signature>,
}

impl WithDropped {
    /// Of the `dropped` calls, and those of the program's `calls` that count. It has no signatures.
    fn new(calls: &[Call], in_force: &[bool], dropped: &DroppedCalls, counts: impl Fn(usize) -> bool) -> Self {
        let kept = (0..calls.len()).filter(|&at| counts(at)).map(|at| (at, &calls[at], in_force[at]));
        let mut all = Vec::from_iter(dropped.0.iter().map(|(at, call)| (*at, &**call, false)).chain(kept));
        // It is stable, so a call that was dropped stays before the one that took its place.
        all.sort_by_key(|it| it.0);
        let sent = Vec::from_iter(all.iter().map(|it| it.1));
        Self {
            fingerprint: Fingerprint::of(&sent),
            rollbacks: rollbacks_of(all.iter().map(|it| it.2)),
            as_sent: Fingerprint::as_sent(&sent),
            across_types: Fingerprint::across_types(&sent),
            signatures: Vec::new(),
        }
    }
}

/// A fingerprint, and its forms [`Header::as_sent`] and [`Header::across_types`].
#[derive(Clone, Copy)]
struct Forms<'a>(&'a Fingerprint, Option<&'a Fingerprint>, Option<&'a Fingerprint>);

impl<'a> Forms<'a> {
    /// Those that may be compared, each with the same form of the `first` attempt's.
    fn paired(self, first: Self, has_other_types: bool) -> impl Iterator<Item = (&'a Fingerprint, &'a Fingerprint)> {
        let across_types = has_other_types.then_some((self.2.unwrap_or(self.0), first.2.unwrap_or(first.0)));
        [Some((self.0, first.0)), self.1.zip(first.1), across_types].into_iter().flatten()
    }

    /// These and their `rollbacks`, unless there are `dropped` calls to count too.
    fn or_with(self, rollbacks: Option<Digest>, dropped: Option<&'a WithDropped>) -> (Self, Option<Digest>) {
        let of = |it: &'a WithDropped| Self(&it.fingerprint, it.as_sent.as_ref(), it.across_types.as_ref());
        dropped.map_or((self, rollbacks), |it| (of(it), it.rollbacks))
    }
}

/// The index of a call, what it has asked of an advisory lock, and whether that succeeded.
type LockUse = (usize, LockCall, bool);

/// How one of a transaction's statements was prepared.
#[derive(Clone, Debug, Encode, Decode)]
struct Signature {
    /// A short hash.
    #[n(0)]
    text: u32,
    /// The first call that has it. That call's answer has its columns.
    #[n(1)]
    call: usize,
    #[n(2)]
    parameters: Vec<Type>,
}

/// Identifies the statements and parameters of a transaction, and the settings that decide what they mean.
#[derive(Clone, Debug, PartialEq, Eq)]
struct Fingerprint(Vec<Digest>);

#[derive(Clone, Debug, Encode, Decode)]
struct FinishedRead {
    #[n(0)]
    position: Position,
    #[cbor(n(1), with = "adapter")]
    encoded_answers: Bytes,
    #[n(2)]
    lag_micros: Option<u64>,
}

/// The start of the row for a used id. The encoded answers follow it.
#[derive(Encode, Decode)]
struct Header {
    #[n(0)]
    fingerprint: Fingerprint,
    /// The position of a transaction that only read. One that wrote has the row's own position.
    #[n(1)]
    read_at: Option<Position>,
    /// Identifies the calls that a ROLLBACK TO has undone, if there are any. The first few calls of a repeat cannot show that yet.
    #[n(2)]
    rollbacks: Option<Digest>,
    /// Of a transaction that only read.
    #[n(3)]
    lag_micros: Option<u64>,
    /// The fingerprint with each [`Call::sent`] in place of the values, if there is any. A repeat must match one of the fingerprints.
    #[n(4)]
    as_sent: Option<Fingerprint>,
    /// Of all its different statements.
    #[cbor(n(5), default)]
    signatures: Vec<Signature>,
    /// The fingerprint with [`plain`] values, if that changes any. It counts only if the types have changed.
    #[n(6)]
    across_types: Option<Fingerprint>,
    /// The fingerprint with the constants that were taken for a pool's test, if it left any out. Another attempt may count them.
    #[n(7)]
    with_pings: Option<Fingerprint>,
    /// Of the calls that came before any BEGIN.
    #[cbor(n(8), default)]
    locks: Vec<LockUse>,
    /// Set if it dropped any call.
    #[n(9)]
    with_dropped: Option<WithDropped>,
    /// The `rollbacks` that go with `with_pings`, if they differ. Each call that is counted shifts those behind it.
    #[n(11)]
    rollbacks_with_pings: Option<Digest>,
    /// Of all that its client sent, if it left out a catalog query or a constant. An attempt that runs that before any BEGIN counts it.
    #[n(12)]
    with_lookups: Option<WithDropped>,
    /// Where the id itself has been cut out of the encoded answers. `tidemark.request_id` returns it, and the key has it already.
    #[n(13)]
    name_at: Option<usize>,
    /// A backup and a restore find it by this index.
    #[n(14)]
    provenance: Option<Provenance>,
}

impl RequestId {
    /// `calls` are all that the transaction has made so far, and `in_force` says of each that it has not been rolled back.
    ///
    /// A driver looks a type up once on each connection, so a repeat may differ from the first attempt in that. It sends a Sync
    /// after the look-up, which ends any transaction but a block. So the first `before_block` calls are all the client's own.
    pub fn new(name: String, calls: &[Call], in_force: &[bool], before_block: usize, dropped: &DroppedCalls) -> Self {
        let is_own = |at: usize| at < before_block || !calls[at].is_lookup;
        let counted = || (0..calls.len()).filter(|&at| is_own(at)).map(|at| (&calls[at], &in_force[at]));
        let supplies = calls[..before_block].iter().enumerate().filter_map(|(at, it)| Some((at, it.supply.as_ref()?)));
        let locks = supplies.flat_map(|(at, supply)| supply.locks.iter().map(move |it| (at, it.0, it.1))).collect();
        let rollbacks = rollbacks_of(counted().map(|(_, is_in_force)| *is_in_force));
        let with_dropped = (!dropped.0.is_empty()).then(|| {
            let signatures = Signature::all(&Vec::from_iter(dropped.0.iter().map(|it| &*it.1)));
            let signatures = signatures.into_iter().map(|it| Signature { call: calls.len(), ..it }).collect();
            WithDropped { signatures, ..WithDropped::new(calls, in_force, dropped, is_own) }
        });
        let with_pings = || (0..calls.len()).filter(|&at| is_own(at) || calls[at].statement.is_ping());
        let rollbacks_with_pings = rollbacks_of(with_pings().map(|at| in_force[at]));
        let with_pings = Vec::from_iter(with_pings().map(|at| &calls[at]));
        // The session makes calls too. Whether it does at a ROLLBACK TO depends on when its client has waited.
        let is_from_client = |at: usize| is_own(at) || matches!(calls[at].input, Input::Parameters(_));
        let has_left_out = (0..calls.len()).any(|at| is_from_client(at) && !is_own(at));
        let with_lookups = has_left_out.then(|| WithDropped::new(calls, in_force, dropped, is_from_client));
        let unhinted = settings::unhinted(calls, in_force, before_block, dropped);
        let calls = Vec::from_iter(counted().map(|(call, _)| call));
        Self {
            name,
            fingerprint: Fingerprint::of(&calls),
            as_sent: Fingerprint::as_sent(&calls),
            signatures: Signature::all(&calls),
            across_types: Fingerprint::across_types(&calls),
            with_pings: (with_pings.len() > calls.len()).then(|| Fingerprint::of(&with_pings)),
            repeats_answers: false,
            leaves_short_answers: false,
            answered: 0,
            locks,
            read: None,
            copies_read: None,
            referring: None,
            only_to_fence: None,
            first_shown: calls.iter().position(|call| call.seen.is_some() && !call.is_lookup),
            is_whole: false,
            early_answers: EarlyAnswers::default(),
            rollbacks,
            with_dropped,
            rollbacks_with_pings: rollbacks_with_pings.filter(|&it| Some(it) != rollbacks),
            with_lookups,
            unhinted,
        }
    }

    /// Asks how the id's transaction prepared the statement with this `text`. The answer is [`End::Prepared`] if it had one,
    /// and [`End::RequestIdTaken`] if it had none.
    pub fn for_recall(name: String, text: &str) -> Self {
        let signature = Signature { text: short_hash(text), call: 0, parameters: Vec::new() };
        Self { signatures: vec![signature], ..Self::new(name, &[], &[], 0, &DroppedCalls::default()) }
    }

    /// Whether only its first query is sure to be the same at every attempt.
    pub fn has_been_shown(&self) -> bool {
        self.first_shown.is_some()
    }

    pub fn only_to_fence(self) -> Self {
        Self { only_to_fence: Some(()), ..self }
    }

    pub fn whole_if(self, is_whole: bool) -> Self {
        Self { is_whole, ..self }
    }

    pub fn having_read(self, copies: BTreeSet<Fragment>) -> Self {
        Self { copies_read: (!copies.is_empty()).then(|| Vec::from_iter(copies)), ..self }
    }

    pub fn referring(self, referring: Option<Referring>) -> Self {
        Self { referring, ..self }
    }

    pub fn after(self, early_answers: EarlyAnswers) -> Self {
        Self { early_answers, ..self }
    }

    /// For a transaction without BEGIN, of whose calls so many have been `answered`.
    pub fn with_answers(self, answered: usize) -> Self {
        Self { repeats_answers: true, answered, ..self }
    }

    /// The same for a block whose calls could all have been sent without BEGIN, and have had the same answers.
    pub fn leaving_short_answers(self, answered: usize) -> Self {
        Self { leaves_short_answers: true, answered, ..self }
    }

    /// For a program without calls, which records that a read-only transaction gave `answers` at `position`.
    pub fn for_read(self, position: Position, lag: Duration, answers: &[Answer]) -> Self {
        let (encoded_answers, lag_micros) = (self.encode_kept(answers), Some(lag.as_micros() as u64));
        Self { read: Some(Box::new(FinishedRead { position, encoded_answers, lag_micros })), ..self }
    }

    /// What an advisory lock's holder keeps of the id with this `name`.
    pub fn hash(name: &str, identity: Option<&Identity>) -> u64 {
        let role = identity.map_or(0, |identity| identity.serial);
        u64::from_be_bytes(*digest(&(role, name)).first_chunk().expect("a digest has 16 bytes"))
    }

    /// Where the site `home` may have the id. Each role has ids of its own.
    pub(crate) fn keys(&self, identity: Option<&Identity>, home: OwnerId) -> impl Iterator<Item = Bytes> {
        tidemark_sql::request_keys(home, identity.map_or(0, |identity| identity.serial), &self.name)
    }

    /// As far as `access` shows, which may be a follower's view.
    pub fn is_used(&self, identity: Option<&Identity>, access: &mut dyn Access) -> Result<bool, Stop> {
        Ok(!self.uses(identity, access)?.is_empty())
    }

    /// This site's own use of the id, and then those of the retired sites whose heir it is. Each had ids of its own.
    fn uses(&self, identity: Option<&Identity>, access: &mut dyn Access) -> Result<Vec<Trace>, Stop> {
        let (placement, site) = (access.placement(), access.site());
        // A standby has a copy of them before they are its own.
        let is_held = |&home: &_| placement.holding(site, Fragment::requests(home)).is_some_and(|it| it.is_writable());
        let own = placement.owner_of(site);
        let homes = placement.homes_written_by(site).map(|it| placement.owner_of(it));
        let inherited = Vec::from_iter(homes.filter(|&it| it != own).filter(is_held));
        let mut uses = Vec::new();
        for home in [own].into_iter().chain(inherited) {
            for key in self.keys(identity, home) {
                let row = row_at(&key, access)?;
                let trace = if home == own { None } else { access.trace_request(&key)? };
                let found = match (row, trace) {
                    // The receipt of a restored id knows of no parts, and so of no doubt.
                    (Some(row), Some(trace)) if row.position == trace.position => {
                        Some(Trace { fate: if row.fate == Fate::Kept { trace.fate } else { row.fate }, ..row })
                    }
                    (row, trace) => trace.or(row),
                };
                uses.extend(found.filter(|it| it.fate != Fate::Lost));
            }
        }
        Ok(uses)
    }

    /// The report for an attempt whose id is used already, if it is.
    ///
    /// An attempt that has asked to commit must have the same calls as the first. Any other has shown only its first few
    /// calls, and counts as a repeat if the first attempt began with those. It is given the answers to those. One that
    /// [has been shown](Self::has_been_shown) answers of its own needs only the same first call, and is then given none.
    pub(crate) fn look_up(
        &self,
        identity: Option<&Identity>,
        commits: bool,
        access: &mut dyn Access,
    ) -> Result<Option<Report>, Stop> {
        let is_other = |report: &Report| matches!(report.end, End::RequestIdTaken(_));
        let report_on = |used: Trace| {
            let report = (!used.record.is_empty()).then(|| self.compare(&used, commits));
            let sure = report.filter(|report| used.fate == Fate::Kept || is_other(report));
            sure.unwrap_or_else(|| Report::failed(errors::request_in_doubt(used.position)))
        };
        Ok(self
            .uses(identity, access)?
            .into_iter()
            .map(report_on)
            .min_by_key(|it| (is_other(it), matches!(it.end, End::Failed(_)))))
    }

    /// The refusal of an attempt that has just run, if another site has committed the same request. Only that site or its heir can
    /// tell what has become of all its writes. Another request under the same id is no obstacle, since each site has ids of its own.
    pub(crate) fn look_elsewhere(
        &self,
        identity: Option<&Identity>,
        commits: bool,
        access: &mut dyn Access,
    ) -> Result<Option<Report>, Stop> {
        for key in self.keys(identity, access.placement().owner_of(access.site())) {
            for (home, used) in access.uses_elsewhere(&key, self.copies_read.as_deref().unwrap_or_default())? {
                let is_other = match used.record.is_empty() {
                    true => {
                        [self].into_iter().chain(&self.without_hints()).all(|it| it.is_unlike(&used.outline, commits))
                    }
                    false => matches!(self.compare(&used, commits).end, End::RequestIdTaken(_)),
                };
                if !is_other {
                    let error = errors::request_ran_elsewhere(access.placement().site_name(home), used.position);
                    let other_destinations = Some(Box::new(Destinations(vec![home])));
                    return Ok(Some(Report { other_destinations, ..Report::failed(error) }));
                }
            }
        }
        Ok(None)
    }

    /// For each form of its fingerprint, a digest of the first call and one of all.
    fn outline(&self) -> impl Iterator<Item = [[u8; 8]; 2]> {
        let sent = self.with_dropped.iter().chain(&self.with_lookups);
        let sent = sent.flat_map(|it| [Some(&it.fingerprint), it.as_sent.as_ref(), it.across_types.as_ref()]);
        let kept =
            [Some(&self.fingerprint), self.as_sent.as_ref(), self.across_types.as_ref(), self.with_pings.as_ref()];
        let short = |it: Digest| *it.first_chunk().expect("a digest has 16 bytes");
        kept.into_iter().chain(sent).flatten().map(move |it| [digest(&it.0.first()), digest(it)].map(short))
    }

    /// Whether it is sure to be another request than the one with this `outline`. One that may go on is known only by its first call.
    fn is_unlike(&self, outline: &[u8], commits: bool) -> bool {
        let is_known_whole = (commits || self.is_whole) && !self.has_been_shown();
        let (digests, part) = (outline.as_chunks().0, usize::from(is_known_whole));
        !digests.is_empty() && !self.fingerprint.0.is_empty() && !self.outline().any(|it| digests.contains(&it[part]))
    }

    fn compare(&self, row: &Trace, commits: bool) -> Report {
        let Ok((first, answers)) = encoding::decode_first::<Header>(&row.record) else {
            return Report::failed(errors::internal("the record of this request id cannot be read"));
        };
        if first.fingerprint.is_brief() && !self.fingerprint.0.is_empty() && !self.fingerprint.is_brief() {
            return self.in_brief().compare(row, commits);
        }
        let around_name = first.name_at.and_then(|place| answers.split_at_checked(place));
        let with_name = around_name.map(|(before, after)| [before, self.name.as_bytes(), after].concat());
        let answers = with_name.as_deref().unwrap_or(answers);
        let position = first.read_at.unwrap_or(row.position);
        let of_first = first.signatures.iter().chain(first.with_dropped.iter().flat_map(|it| &it.signatures));
        let by_text = BTreeMap::from_iter(of_first.rev().map(|it| (it.text, it)));
        let in_first = |own: &Signature| by_text.get(&own.text);
        if let ([], [asked]) = (&self.fingerprint.0[..], &self.signatures[..]) {
            let end = in_first(asked).map_or(End::RequestIdTaken(position), |it| it.recalled(answers));
            return Report::new(Vec::new(), end);
        }
        let mut signatures = self.signatures.iter().chain(self.with_dropped.iter().flat_map(|it| &it.signatures));
        let has_other_types = signatures.any(|own| in_first(own).is_some_and(|it| it.parameters != own.parameters));
        let own_kept = Forms(&self.fingerprint, self.as_sent.as_ref(), self.across_types.as_ref());
        let first_kept = Forms(&first.fingerprint, first.as_sent.as_ref(), first.across_types.as_ref());
        let with_pings = (
            self.with_pings.as_ref().unwrap_or(&self.fingerprint),
            first.with_pings.as_ref().unwrap_or(&first.fingerprint),
        );
        let kept = || own_kept.paired(first_kept, has_other_types);
        let (own_dropped, first_dropped) = (self.with_dropped.as_ref(), first.with_dropped.as_ref());
        let with_lookups = (self.with_lookups.as_ref().or(own_dropped), first.with_lookups.as_ref().or(first_dropped));
        // Each pair comes with whether the two attempts have rolled back the same calls of it.
        let sent = || {
            [(own_dropped, first_dropped), with_lookups].into_iter().flat_map(|(own, of_first)| {
                let (own_sent, own_undone) = own_kept.or_with(self.rollbacks, own);
                let (first_sent, first_undone) = first_kept.or_with(first.rollbacks, of_first);
                own_sent.paired(first_sent, has_other_types).map(move |pair| (pair, own_undone == first_undone))
            })
        };
        let is_identical = kept().any(|(own, first)| own == first) && self.rollbacks == first.rollbacks
            || with_pings.0 == with_pings.1
                && self.rollbacks_with_pings.or(self.rollbacks) == first.rollbacks_with_pings.or(first.rollbacks)
            || sent().any(|((own, first), is_undone_alike)| own == first && is_undone_alike);
        // The answers are those of the calls that were not dropped.
        let fits_answers = kept().chain([with_pings]).any(|(own, first)| own.is_prefix_of(first));
        let begins_alike = fits_answers || sent().any(|((own, first), _)| own.is_prefix_of(first));
        let may_go_on = !commits && !self.is_whole;
        let is_repeat = is_identical || may_go_on && begins_alike;
        if let Some(shown) = self.first_shown.filter(|_| !is_repeat) {
            let (own_sent, first_sent) =
                (own_kept.or_with(None, own_dropped).0, first_kept.or_with(None, first_dropped).0);
            let mut pairs = kept().chain(own_sent.paired(first_sent, has_other_types));
            if pairs.any(|(own, first)| own.0.get(..=shown).is_some_and(|start| first.0.starts_with(start))) {
                let end = End::Repeat(position, first.lag_micros);
                return Report { only_begins_alike: Some(()), ..Report::new(Vec::new(), end) };
            }
        }
        if !is_repeat && let Some(unhinted) = self.without_hints() {
            return unhinted.compare(row, commits);
        }
        let answers =
            (is_repeat && fits_answers && self.repeats_answers).then(|| encoding::decode(answers).ok()).flatten();
        let mut answers: Vec<Answer> = answers.unwrap_or_default();
        answers.truncate(self.fingerprint.0.len());
        if let Some(needs_lock) = self.check_locks(&first.locks, may_go_on, &mut answers) {
            return Report::new(Vec::new(), needs_lock);
        }
        let end = if is_repeat { End::Repeat(position, first.lag_micros) } else { End::RequestIdTaken(position) };
        Report::new(answers, end)
    }

    /// A repeat must not be told that it has taken or released a lock unless it has. So this asks its session to make the next call
    /// that succeeded at the `first` attempt. If it has made another, or one has failed now, the `answers` end before that.
    fn check_locks(&self, first: &[LockUse], may_go_on: bool, answers: &mut Vec<Answer>) -> Option<End> {
        let shown = self.answered..answers.len();
        let is_shown = |&&(at, call, _): &&LockUse| {
            shown.contains(&at) && (may_go_on || !matches!(call, LockCall::Take { is_for_transaction: true, .. }))
        };
        let mut due = first.iter().filter(is_shown).filter(|(.., has_succeeded)| *has_succeeded);
        for made in self.locks.iter().filter(is_shown) {
            let due = due.next();
            if due != Some(made) {
                answers.truncate(due.map_or(made.0, |due| due.0.min(made.0)));
                return None;
            }
        }
        let &(at, call, _) = due.next()?;
        Some(End::NeedsValues(vec![(at, Shortfall { lock: Some(call), ..Shortfall::default() })]))
    }

    /// The row that uses the id up.
    pub(crate) fn record(
        &self,
        identity: Option<&Identity>,
        answers: &[Answer],
        access: &dyn Access,
    ) -> RequestRecord<'_> {
        if let Some(unhinted) = self.without_hints().filter(|_| access.format() >= Format::THIRTEEN) {
            let RequestRecord { key, value, header_bytes, brief_header, outline } =
                unhinted.record(identity, answers, access);
            let outline = outline();
            return RequestRecord {
                key,
                value,
                header_bytes,
                brief_header,
                outline: Box::new(move || outline.clone()),
            };
        }
        let key = self.keys(identity, access.placement().owner_of(access.site())).next().expect("an id has a key");
        let read = self.read.as_deref();
        let answers = read.map_or_else(|| self.encode_kept(answers), |read| read.encoded_answers.clone());
        let name = self.name.as_bytes();
        let name_at = (0..answers.len().min(SHORT_ANSWERS_BYTES_MAX))
            .find(|&place| name.first() == Some(&answers[place]) && answers[place..].starts_with(name));
        let header = Header {
            name_at,
            provenance: access.provenance(),
            fingerprint: self.fingerprint.clone(),
            read_at: read.map(|read| read.position),
            rollbacks: self.rollbacks,
            as_sent: self.as_sent.clone(),
            signatures: self.signatures.clone(),
            across_types: self.across_types.clone(),
            with_pings: self.with_pings.clone(),
            locks: self.locks.clone(),
            with_dropped: self.with_dropped.clone(),
            rollbacks_with_pings: self.rollbacks_with_pings,
            with_lookups: self.with_lookups.clone(),
            lag_micros: read.and_then(|read| read.lag_micros),
        };
        let cut = name_at.map_or(0..0, |place| place..place + name.len());
        let whole = encode(&header);
        RequestRecord {
            key,
            value: [&whole, &answers[..cut.start], &answers[cut.end..]].concat().into(),
            header_bytes: whole.len(),
            brief_header: (access.format() >= Format::THIRTEEN).then(|| encode(&header.into_brief())),
            outline: Box::new(|| self.outline().flatten().flatten().collect()),
        }
    }

    /// How much of its `record` counts towards a role's quota. A block did not ask for its short answers to be kept.
    pub(crate) fn charged_bytes(&self, record: &[u8]) -> usize {
        record.len().saturating_sub(if self.repeats_answers { 0 } else { SHORT_ANSWERS_BYTES_MAX })
    }

    fn encode_kept(&self, answers: &[Answer]) -> Bytes {
        let early = &self.early_answers;
        let has_all = early.count() == self.answered;
        let leaves_answers = self.repeats_answers || self.leaves_short_answers && early.is_short_with(answers);
        early.encode_with(if has_all && leaves_answers { answers } else { &[] })
    }
}

/// The row of a used id. One that another site has made has come from a backup.
fn row_at(key: &[u8], access: &mut dyn Access) -> Result<Option<Trace>, Stop> {
    let Some(row) = access.get(key)? else { return Ok(None) };
    let provenance = encoding::decode_first::<Header>(&row.value).ok().and_then(|(header, _)| header.provenance);
    if provenance.as_ref().is_some_and(|it| it.doubt == Some(Doubt::ForGood)) {
        return Ok(Some(Trace {
            position: row.position,
            record: row.value,
            outline: Bytes::new(),
            fate: Fate::InDoubt,
        }));
    }
    let restored = provenance.filter(|it| access.placement().owner_of(it.site) != Fragment::of(key).owner);
    let fate = restored.map_or(Ok(Fate::Kept), |it| access.fate_of_restored(key, &it))?;
    Ok(Some(Trace { position: row.position, record: row.value, outline: Bytes::new(), fate }))
}

impl Fingerprint {
    /// It covers what the client asked for, but not the protocol or formats that it used, which a retry may change.
    fn of(calls: &[&Call]) -> Self {
        Self::by(calls, |call| digest_with(call, &*requested(call)))
    }

    fn as_sent(calls: &[&Call]) -> Option<Self> {
        let of_one =
            |call: &&Call| call.sent.map_or_else(|| digest_with(call, &*requested(call)), |it| digest_with(call, &it));
        calls.iter().any(|call| call.sent.is_some()).then(|| Self::by(calls, of_one))
    }

    fn across_types(calls: &[&Call]) -> Option<Self> {
        let of_one = |call: &&Call| digest_with(call, plain_input(call).as_ref().unwrap_or(&requested(call)));
        calls.iter().any(|call| plain_input(call).is_some()).then(|| Self::by(calls, of_one))
    }

    fn by(calls: &[&Call], of_one: impl Fn(&&Call) -> Digest) -> Self {
        Self(calls.iter().map(of_one).collect())
    }

    fn is_prefix_of(&self, whole: &Self) -> bool {
        whole.0.starts_with(&self.0)
    }
}

impl Signature {
    fn all(calls: &[&Call]) -> Vec<Self> {
        let (mut all, mut texts) = (Vec::new(), BTreeSet::new());
        for (call, Call { statement, .. }) in calls.iter().enumerate() {
            if texts.insert(&statement.text) {
                all.push(Self { text: short_hash(&statement.text), call, parameters: statement.parameters.clone() });
            }
        }
        all
    }

    /// A block may have kept no `answers`, and so have no columns. Its repeat fails before it needs any.
    fn recalled(&self, answers: &[u8]) -> End {
        let answers: Vec<Answer> = encoding::decode(answers).unwrap_or_default();
        End::Prepared(
            self.parameters.clone(),
            answers.into_iter().nth(self.call).and_then(|answer| Some(answer.columns?.to_vec())),
        )
    }
}

/// For [`Header::rollbacks`], from whether each call is in force.
fn rollbacks_of(in_force: impl Iterator<Item = bool>) -> Option<Digest> {
    let undone = Vec::from_iter(in_force.enumerate().filter(|(_, is_in_force)| !is_in_force).map(|it| it.0));
    (!undone.is_empty()).then(|| digest(&undone))
}

/// Its input, as far as the client has given it.
fn requested(call: &Call) -> std::borrow::Cow<'_, Input> {
    match &call.input {
        Input::Copy(copy) => {
            std::borrow::Cow::Owned(Input::Copy(Box::new(crate::CopyData { columns: None, ..(**copy).clone() })))
        }
        other => std::borrow::Cow::Borrowed(other),
    }
}

fn digest_with(call: &Call, input: &impl Encodable) -> Digest {
    match counted_settings(call) {
        settings if settings.is_empty() => digest(&(&call.statement.text, input)),
        settings => digest(&(&call.statement.text, input, settings)),
    }
}

fn short_hash(text: &str) -> u32 {
    u32::from_be_bytes(*digest(&text).first_chunk().expect("a digest has 16 bytes"))
}

#[cfg(test)]
mod tests {
    use tidemark_value::Value;

    use super::*;
    use crate::Statement;

    fn fingerprint(parameters: impl IntoIterator<Item = i64>) -> Fingerprint {
        let call = |number| Call::new(Statement::plain("SELECT $1"), Input::Parameters(vec![Value::Int(number)]));
        let calls = Vec::from_iter(parameters.into_iter().map(call));
        Fingerprint::of(&Vec::from_iter(&calls))
    }

    #[test]
    fn a_fingerprint_covers_every_call_and_recognizes_the_first_few() {
        let whole = fingerprint(0..40);
        assert_eq!(whole, fingerprint(0..40));
        assert_ne!(whole, fingerprint(0..39));
        assert_ne!(whole, fingerprint((0..39).chain([0])));
        assert!([1, 15, 20].iter().all(|&count| fingerprint(0..count).is_prefix_of(&whole)));
        assert!(!fingerprint([0, 2]).is_prefix_of(&whole));
        assert!(!fingerprint((0..20).chain([0])).is_prefix_of(&whole));
        assert!(!fingerprint(0..3).is_prefix_of(&fingerprint(0..2)));
    }
}
