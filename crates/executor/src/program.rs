//! A transaction as data: what a session sends to the leader, and the report that comes back.
//!
//! A run of a program depends on nothing but the program and what it reads, so the same code serves a read on a view,
//! a statement on a snapshot, a replay, and the run that commits. Answers hold values rather than protocol messages,
//! so a repeated request may ask for other formats than the first did.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use minicbor::bytes::ByteSlice;
use minicbor::{Decode, Encode};
use tidemark_base::encoding::{self, Encodable};
use tidemark_base::{Position, RowLock, adapter};
use tidemark_sql::advisory::{Claim, ClaimResult, Lock, LockCall};
use tidemark_sql::claims::{Taken, Upkeep};
use tidemark_sql::counters::Shown;
use tidemark_sql::temporary::Room;
use tidemark_sql::{
    Column, CopyOptions, CountersSeen, Cut, Demand, Guesses, LastValues, Notice, Reserved, RowVersion, SetCounters,
    Shortfall, Spool, Supply, Tag, Tally, Validation, ValidationStep,
};
use tidemark_value::{ChangedSettings, SqlError, Timestamp, Type, Value};

use crate::guard::{Notes, Read};
use crate::{Columns, Identity, Misplacement, Remainder, RequestId, recent};

/// A program with more calls than this is sent with each statement only once.
const UNSHARED_CALLS_MAX: usize = 256;
const DEFINING_VERBS: &[&str] = &["CREATE", "DROP", "ALTER", "GRANT", "REVOKE", "TRUNCATE", "COMMENT", "REFRESH"];

#[derive(Clone, Debug, Encode, Decode)]
pub struct Program {
    #[n(0)]
    pub now: Timestamp,
    #[n(1)]
    pub seed: u64,
    /// None is the founder.
    #[cbor(n(2), with = "adapter")]
    pub identity: Option<Arc<Identity>>,
    #[cbor(n(3), decode_with = "adapter::list")]
    pub calls: Vec<Call>,
    #[n(4)]
    pub request_id: Option<Box<RequestId>>,
    /// False if the client wants the answers but not the effects.
    #[n(5)]
    pub commit: bool,
    /// What `pg_backend_pid()` returns.
    #[cbor(n(10), default)]
    pub process_id: u32,
    /// Set if its session holds advisory locks. It commits only if the site agrees.
    #[n(11)]
    pub lock_holder: Option<u64>,
    #[cbor(n(12), default)]
    pub held_locks: Vec<Lock>,
    /// Set, from format 12 on, if another site than its client's keeps those. It can then write only there.
    #[n(19)]
    pub locks_kept_at: Option<tidemark_base::SiteId>,
    /// Set, from format 12 on, if it does not commit yet, and is to keep the rows that it claims. Its `seed` names it in those claims.
    #[n(14)]
    pub stays_open: Option<()>,
    /// Set if it has been sent on from where it began. A run that comes upon another site's rows then ends with a [`Misplacement`],
    /// which is held to the rule of freshness as any answer is.
    #[n(25)]
    pub is_redirected: Option<()>,
    // Number 13 is not to be used again.
    /// The sequences, by [`Demand::key`], whose stocks its draws have filled. Only a snapshot can fail to show those, so this is not sent.
    #[cbor(skip)]
    pub filled_stocks: BTreeSet<u32>,
}

/// One execution of a statement.
#[derive(Clone, Debug, Encode, Decode)]
pub struct Call {
    #[cbor(n(0), encode_with = "recent::write_statement", decode_with = "recent::read_statement")]
    pub statement: Arc<Statement>,
    #[n(1)]
    pub input: Input,
    #[n(2)]
    pub read_only: bool,
    /// How long after the program's `now` its statement arrived.
    #[n(3)]
    pub delay_micros: u64,
    /// When its turn came, if it has waited in a queue for rows.
    #[n(15)]
    pub waited_until: Option<Timestamp>,
    /// How many rows the client fetches at first, if it has set a limit. No later row may have side effects.
    #[n(4)]
    pub rows_max: Option<u32>,
    /// The client has not been told the statement's columns after all, and will be told those of the answer.
    #[n(5)]
    pub allows_other_columns: bool,
    /// The answer that the client has been given, which every later run must give too.
    #[n(6)]
    pub seen: Option<Digest>,
    /// Whether that is the answer itself, and no digest of it. From format 12 on.
    #[cbor(n(23), default)]
    pub is_seen_verbatim: bool,
    /// Set if it was a plan from `EXPLAIN`, for which any other will do. An earlier release skips this, and wants the same plan.
    #[n(26)]
    pub has_seen_plan: Option<()>,
    /// If that answer was a compare-and-set's success: the key, and the version that it must still have.
    #[n(7)]
    pub won: Option<Box<RowVersion>>,
    /// What the run that gave that answer was planned by. Another plan might give the same rows in another order.
    #[n(18)]
    pub guesses: Option<Box<Guesses>>,
    /// The session's settings when it was made, if any differ from their defaults.
    #[cbor(n(12), encode_with = "adapter::encode", decode_with = "recent::read_settings", default)]
    pub settings: Option<Arc<ChangedSettings>>,
    /// Whether the session had any cursor of DECLARE open.
    #[cbor(n(13), default)]
    pub has_cursors: bool,
    /// This and the next are set only for the statements that need them. See [`tidemark_value::SessionFacts`].
    #[n(16)]
    pub is_in_block: Option<bool>,
    #[n(17)]
    pub tables_in_use: Option<Vec<String>>,
    /// An earlier release skips this, and goes by the names.
    #[n(19)]
    pub cursor_tables: Option<Vec<(String, u32)>>,
    /// The numbers that it has shown for counters. From format 12 on.
    #[n(20)]
    pub shown: Option<Shown>,
    /// The rows that it has taken with `SKIP LOCKED` or `NOWAIT`. From format 12 on.
    #[cbor(n(21), with = "adapter", default)]
    pub taken: Option<Arc<Taken>>,
    /// Where its answer was computed, if it has locked rows. An earlier release skips this.
    #[n(25)]
    pub locked_at: Option<tidemark_base::Position>,
    /// What it has locked, if it may be forwarded. Only the session has any use for it.
    #[cbor(skip)]
    pub locks: Option<Arc<Vec<RowLock>>>,
    /// Set if its answer need hold no longer, under `tidemark.lookups_may_lapse`. It runs no more. From format 12 on.
    #[n(22)]
    pub has_lapsed: Option<()>,
    /// Whether it and all before it have been answered from the catalogs alone, or from nothing at all.
    #[cbor(skip)]
    pub has_only_looked_up: bool,
    /// Set if its answer is computed in portions: how many of its rows have been, or `u64::MAX` once its end has. From format 12 on.
    #[n(24)]
    pub rows_seen: Option<u64>,
    /// Whether its session can go on with a [`Remainder`].
    #[cbor(skip)]
    pub may_be_cut: bool,
    /// Set if it was made under a savepoint.
    #[n(8)]
    pub nesting: Option<Nesting>,
    /// The values of sequences that it has been given.
    #[n(9)]
    pub supply: Option<Box<Supply>>,
    /// Only in an encoded program: the earlier call whose statement it has, in place of its own empty one.
    #[n(14)]
    pub statement_of: Option<usize>,
    /// See [`tidemark_sql::Description::is_lookup`]. Only the session has any use for it.
    #[cbor(skip)]
    pub is_lookup: bool,
    /// Identifies its parameters as the client sent them, if it has a request id and their types were inferred. Under another
    /// schema the same bytes are other values. This too is only for the session.
    #[cbor(skip)]
    pub sent: Option<Digest>,
    /// Its statement's [`tidemark_sql::outline::id`], if that is known. This is only for the statistics.
    #[cbor(skip)]
    pub outline: Option<i64>,
}

/// How a call stands to the savepoints before it.
///
/// A call that is rolled back stays in its program, because its client has seen what it read. Only its writes go.
#[derive(Clone, Copy, Debug, Default, Encode, Decode)]
pub struct Nesting {
    /// How many calls the ROLLBACK TO that follows it undoes, itself included. It is 0 if none follows.
    #[n(0)]
    pub calls_undone: usize,
}

#[derive(Debug, PartialEq, Eq, Encode, Decode)]
pub struct Statement {
    #[n(0)]
    pub text: String,
    #[cbor(n(1), decode_with = "adapter::list")]
    pub parameters: Vec<Type>,
    /// The columns of its result, if the client has been promised them.
    #[n(2)]
    pub results: Option<Vec<Column>>,
    /// The types that the client gave, if it left any of the `parameters` to be inferred from the schema.
    #[n(3)]
    pub declared: Option<Vec<Type>>,
}

#[derive(Clone, Debug, Encode, Decode)]
pub enum Input {
    #[n(0)]
    Parameters(#[cbor(n(0), decode_with = "adapter::list")] Vec<Value>),
    #[n(1)]
    Copy(#[n(0)] Box<CopyData>),
    /// A step in the validation of a new unique index, instead of a statement. Only the node itself makes such a call.
    #[n(2)]
    Validation(#[n(0)] Box<(Validation, ValidationStep)>),
    /// Reserves values of sequences, instead of a statement. Only the node itself makes such a call.
    #[n(3)]
    Reservation(#[n(0)] Vec<Demand>),
    /// The last step of dropping tables and indexes, instead of a statement. Only the node itself makes such a call.
    #[n(4)]
    CleanUp,
    /// Takes, renews or gives up advisory locks, instead of a statement. Only the node itself makes such a call.
    #[n(5)]
    Claim(#[n(0)] Box<Claim>),
    /// The statement is only compiled. A value for it failed at Bind, under a savepoint, and its types must hold.
    #[n(6)]
    Compilation,
    /// Sets sequences again after a rollback, instead of a statement. Only the node itself makes such a call.
    #[n(7)]
    Advance(#[n(0)] SetCounters),
    /// The statement did not compile at Parse or at the start of a COPY, under a savepoint. The error must hold like any other, so
    /// this call always fails.
    #[n(8)]
    FailedCompilation,
    /// Tells every site what surveys have found, instead of a statement. Only the node itself makes such a call, from format 11 on.
    #[n(12)]
    Findings(#[n(0)] Vec<(tidemark_sql::Survey, tidemark_sql::SurveyFinding)>),
    /// Likewise, tells every site of this one's counters of sequences.
    #[n(13)]
    Counters,
    /// Likewise, renews or ends claims on rows. This and the next are from format 12 on.
    #[n(14)]
    RowClaims(#[n(0)] Box<Upkeep>),
    /// Likewise, deletes these rows of notifications.
    #[n(15)]
    Sweep(#[cbor(n(0), with = "adapter")] Vec<Bytes>),
    /// Writes a replication slot, instead of a statement. Only the node itself makes such a call, from format 12 on.
    #[n(20)]
    Slot(#[n(0)] Box<tidemark_sql::replication::SlotWrite>),
    /// Ends the locks of a transaction that commits at another site. Only the node itself makes such a call, from format 13 on.
    #[n(30)]
    Locks(#[n(0)] Vec<RowLock>),
    /// As [`Self::CleanUp`] and [`Self::Counters`], for only these. From format 13 on.
    #[n(40)]
    CleanUpOf(#[n(0)] Vec<tidemark_sql::Garbage>),
    #[n(41)]
    CountersOf(#[n(0)] Vec<String>),
}

#[derive(Clone, Debug, Encode, Decode)]
pub struct CopyData {
    #[n(0)]
    pub table: String,
    #[n(1)]
    pub options: CopyOptions,
    #[cbor(n(2), with = "adapter")]
    pub data: Bytes,
    /// Those that it was to fill when its client began to send. They are no part of a request, which a migration may come between.
    #[n(3)]
    pub columns: Option<Vec<String>>,
}

pub type Digest = minicbor::bytes::ByteArray<16>;

/// What came of a run.
#[derive(Debug, Encode, Decode)]
pub struct Report {
    /// For the calls that the client has not seen, as far as the run got.
    #[cbor(n(0), decode_with = "adapter::list")]
    pub answers: Vec<Answer>,
    #[n(1)]
    pub end: End,
    /// What the call that failed had drawn from sequences.
    #[n(2)]
    pub last_values: Option<Box<LastValues>>,
    /// [`Answer::unused_locks`], for the call that failed.
    #[n(3)]
    pub unused_locks: Option<Vec<LockCall>>,
    /// [`Answer::guesses`], for the call that failed.
    #[n(4)]
    pub guesses: Option<Box<Guesses>>,
    /// Set, from format 12, if it has written nothing and has not used its request id up, because these sites must be asked first.
    /// See [`tidemark_base::Access::other_destinations`].
    #[n(8)]
    pub other_destinations: Option<Box<Destinations>>,
    /// The one that it has made, or if it has failed, the one that stands in its way.
    #[n(20)]
    pub referral: Option<Box<crate::Referral>>,
    /// Set with an [`End::Repeat`] whose two attempts have only their first query in common.
    #[n(21)]
    pub only_begins_alike: Option<()>,
    /// The calls of a finished run that are [large writes](crate::is_large_write), each with the rows written up to its end.
    /// With none, a call is one that has changed the catalog, which the text of a `DO` does not tell.
    #[cbor(skip)]
    pub large_writes: Vec<(usize, u64)>,
    /// Each [`Answer::executed`] of a finished run, after the place of its call. A call that is replayed keeps no answer.
    #[cbor(skip)]
    pub executed: Vec<(usize, String)>,
    /// [`Answer::taken`], for the call that failed. Those rows have not been claimed.
    #[cbor(n(9), with = "adapter", default)]
    pub taken: Option<Arc<Taken>>,
    /// Set if the call that its [`End::Changed`] names cannot run at this site. That call need not have been answered.
    #[n(25)]
    pub misplacement: Option<Box<Misplacement>>,
    /// [`Self::needs_leader`], for the session of a program that stays open.
    #[n(26)]
    pub has_notified: Option<()>,
    /// What the calls of a run that is to commit have locked, each with the number of its call.
    #[cbor(skip)]
    pub locks: Vec<(u64, RowLock)>,
    /// Those that a forwarded transaction has taken in the run that commits, and of which its client's site has not been told.
    #[n(30)]
    pub untold_locks: Option<Box<Locks>>,
    /// Whether the run has written its claims, and nothing else.
    #[cbor(skip)]
    pub has_claimed: bool,
    /// Whether the transaction has notifications or claims, so that only the leader can commit it.
    #[cbor(skip)]
    pub needs_leader: bool,
    /// Whether a call that is in force has changed the catalog.
    #[cbor(skip)]
    pub has_defined: bool,
    /// Whether any call of the run has written, be it a row or the schema.
    #[cbor(skip)]
    pub has_written: bool,
    /// Whether any call of the run could have changed or locked rows, whatever came of it.
    #[cbor(skip)]
    pub has_tried_to_write: bool,
    /// [`Notes::has_stayed_home`], for the call that failed.
    #[cbor(skip)]
    pub has_failed_at_home: bool,
}

#[derive(Debug, Encode, Decode)]
#[cbor(transparent)]
pub struct Locks(pub Vec<RowLock>);

#[derive(Debug, Encode, Decode)]
#[cbor(transparent)]
pub struct Destinations(pub Vec<tidemark_base::SiteId>);

#[derive(Debug, Encode, Decode)]
pub enum End {
    #[n(0)]
    Done,
    /// The call after the last answer failed.
    #[n(1)]
    Failed(#[n(0)] SqlError),
    /// This call did not give the answer that the client saw.
    #[n(2)]
    Changed {
        #[n(0)]
        call: usize,
        #[n(1)]
        reads: Vec<Read>,
    },
    /// The request id was used by the transaction at this position. The answers, if any, are its own. If it only read,
    /// there is also its lag, in microseconds.
    #[n(3)]
    Repeat(#[n(0)] Position, #[n(1)] Option<u64>),
    /// The request id was used by the transaction at this position, which had other statements or parameters.
    #[n(4)]
    RequestIdTaken(#[n(0)] Position),
    /// This call adds a unique index, and can go on only once every site has validated its own rows against it.
    #[n(5)]
    NeedsValidation {
        #[n(0)]
        call: usize,
        #[n(1)]
        indexes: Vec<Validation>,
    },
    /// These calls need more from sequences or advisory locks than they were given. The run had no effect, and has no answers.
    #[n(6)]
    NeedsValues(#[n(0)] Vec<(usize, Shortfall)>),
    /// The answer to an [`Input::Reservation`], which commits.
    #[n(7)]
    Reserved(#[n(0)] Vec<Reserved>),
    /// The answer to an [`Input::Claim`], which commits.
    #[n(8)]
    Claimed(#[n(0)] ClaimResult),
    /// The answer to [`RequestId::for_recall`]: the parameters and columns that the statement had.
    #[n(9)]
    Prepared(#[n(0)] Vec<Type>, #[n(1)] Option<Vec<Column>>),
}

#[derive(Debug, Encode, Decode)]
pub struct Answer {
    #[n(0)]
    pub columns: Option<Columns>,
    #[cbor(n(1), decode_with = "adapter::list")]
    pub rows: Vec<Vec<Value>>,
    #[n(2)]
    pub tag: Tag,
    #[n(3)]
    pub notices: Vec<Notice>,
    /// What it has drawn from sequences, for its session's `currval`.
    #[n(4)]
    pub last_values: Option<Box<LastValues>>,
    /// Calls of advisory locks that only an earlier run of it made, on other rows. Its session must undo them.
    #[n(6)]
    pub unused_locks: Option<Vec<LockCall>>,
    /// If it is of a cursor or a portal that locks rows: the number by which later answers name it in their `changed_rows`.
    #[n(7)]
    pub watched_as: Option<u64>,
    /// See [`tidemark_sql::take_changed_rows`].
    #[n(8)]
    pub changed_rows: Option<BTreeMap<u64, u64>>,
    /// Those of its functions and cascades too. A small number is left out unless it was forwarded and can write, so that a booking's answer is no longer for it.
    #[n(9)]
    pub rows_written: Option<u64>,
    /// For [`Call::guesses`]. A run that commits has no use for them.
    #[n(10)]
    pub guesses: Option<Box<Guesses>>,
    /// For [`Call::shown`]. Likewise.
    #[n(11)]
    pub shown: Option<Shown>,
    /// For [`Call::taken`]. Likewise.
    #[cbor(n(12), with = "adapter", default)]
    pub taken: Option<Arc<Taken>>,
    /// Set if it has changed the schema, roles or the definition of a temporary table.
    #[n(20)]
    pub has_defined: Option<()>,
    /// Set if it has locked rows: see [`Call::locked_at`] and [`Call::locks`]. A run that commits has no use for them.
    #[n(21)]
    pub locks: Option<Vec<RowLock>>,
    /// See [`tidemark_sql::Answer::executed`].
    #[n(27)]
    pub executed: Option<String>,
    // The rest is not sent: only the session, which runs on snapshots itself, has any use for it.
    #[cbor(skip)]
    pub locks_rows: bool,
    /// Whether every leader knows of [`Call::is_seen_verbatim`].
    #[cbor(skip)]
    pub may_be_verbatim: bool,
    /// If it is set, it has all the rows. See [`crate::Run::may_spool`].
    #[cbor(skip)]
    pub spool: Option<Arc<Spool>>,
    /// Set if it has only the first rows, or only stands for them.
    #[cbor(skip)]
    pub cut: Option<Box<Cut>>,
    #[cbor(skip)]
    pub remainder: Option<Box<Remainder>>,
    /// Whether its statement can write or draw from a sequence, whatever it did.
    #[cbor(skip)]
    pub can_write: bool,
    /// Whether its statement can write, and has written nothing. One that can only lock rows must have locked none.
    #[cbor(skip)]
    pub is_fruitless: bool,
    /// See [`tidemark_sql::Description::is_lookup`].
    #[cbor(skip)]
    pub is_lookup: bool,
    #[cbor(skip)]
    pub can_change_rows: bool,
    #[cbor(skip)]
    pub counters_seen: Option<Box<CountersSeen>>,
    /// Only kept on a snapshot.
    #[cbor(skip)]
    pub notes: Notes,
    #[cbor(skip)]
    pub won: Option<RowVersion>,
    #[cbor(skip)]
    pub unvalidated: Vec<Validation>,
}

impl Program {
    /// Where its session keeps its temporary tables.
    #[inline]
    pub fn room(&self) -> Option<Room> {
        Room::among(&self.held_locks)
    }

    pub fn empty() -> Self {
        Self {
            now: Timestamp::from_unix_micros(0),
            seed: 0,
            identity: None,
            calls: Vec::new(),
            request_id: None,
            commit: false,
            process_id: 0,
            lock_holder: None,
            held_locks: Vec::new(),
            locks_kept_at: None,
            stays_open: None,
            is_redirected: None,
            filled_stocks: BTreeSet::new(),
        }
    }

    /// Other calls, under the same role, time and random seed. It has no request id, and does not commit.
    pub fn with_calls(&self, calls: Vec<Call>) -> Self {
        let (identity, held_locks) = (self.identity.clone(), self.held_locks.clone());
        let filled_stocks = self.filled_stocks.clone();
        Self { identity, held_locks, filled_stocks, calls, request_id: None, commit: false, stays_open: None, ..*self }
    }

    /// One call that the node itself makes, with the founder's rights.
    pub fn of(call: Call) -> Self {
        Self { calls: vec![call], commit: true, ..Self::empty() }
    }

    pub fn encode(&self) -> Bytes {
        if self.calls.len() <= UNSHARED_CALLS_MAX {
            return encode(self);
        }
        let (mut firsts, empty) = (BTreeMap::new(), Statement::plain(""));
        let calls = self.calls.iter().enumerate().map(|(index, call)| {
            let first = *firsts.entry(&call.statement.text).or_insert(index);
            match first < index && self.calls[first].statement == call.statement {
                true => Call { statement: empty.clone(), statement_of: Some(first), ..call.clone() },
                false => call.clone(),
            }
        });
        let (request_id, commit, stays_open) = (self.request_id.clone(), self.commit, self.stays_open);
        encode(&Self { request_id, commit, stays_open, ..self.with_calls(calls.collect()) })
    }

    /// As [`Self::encode`]. The data of its COPYs is then a part of the result, so that it is not held twice while the leader has it.
    pub fn encode_and_share(&mut self) -> Bytes {
        let bytes = Self::encode(self);
        let copy_bytes = |call: &Call| if let Input::Copy(copy) = &call.input { copy.data.len() } else { 0 };
        // Sharing keeps the rest of the result in memory too, so it is of no use for a small part.
        if self.calls.iter().map(copy_bytes).sum::<usize>() > bytes.len() / 2
            && let Ok(shared) = encoding::decode_sharing::<Self>(&bytes)
        {
            for (call, shared) in self.calls.iter_mut().zip(shared.calls) {
                if matches!(call.input, Input::Copy(_)) {
                    call.input = shared.input;
                }
            }
        }
        bytes
    }

    /// The inverse of [`Self::encode`].
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let mut program: Self = encoding::decode(bytes).ok()?;
        for index in 0..program.calls.len() {
            if let Some(first) = program.calls[index].statement_of.take() {
                program.calls[index].statement = program.calls[..index].get(first)?.statement.clone();
            }
        }
        Some(program)
    }
}

impl Statement {
    /// A statement with no parameters, of which the client has been told nothing.
    pub fn plain(text: &str) -> Arc<Self> {
        Arc::new(Self { text: text.to_owned(), parameters: Vec::new(), results: None, declared: None })
    }

    /// Whether values that were read as its `parameters` mean what they would as the types that are now `inferred`.
    pub fn fits_parameters(&self, inferred: &[Type]) -> bool {
        let is_widened =
            |read, of| matches!((read, of), (Type::Int2, Type::Int4) | (Type::Int2 | Type::Int4, Type::Int8));
        self.parameters.iter().zip(inferred).all(|(&read, &of)| read == of || is_widened(read, of))
    }

    /// Whether it may change how a stored value is shown: an enum's labels, or a composite type's attributes.
    pub fn may_change_labels(&self) -> bool {
        let has_both = |one, other| self.has_word(&[one]) && self.has_word(&[other]);
        self.may_change_schema()
            && (self.starts_with(&["DO"]).is_some() || has_both("RENAME", "VALUE") || has_both("TYPE", "ATTRIBUTE"))
    }

    /// For one that does not compile, so that only its words can tell whether it would write.
    pub fn looks_like_write(&self) -> bool {
        self.is_write()
            || self.starts_with(&["CALL"]).is_some()
            || self.starts_with(&["WITH", "DO"]).is_some() && self.has_word(&["INSERT", "UPDATE", "DELETE", "MERGE"])
    }

    /// For the audit log, which also tells of DDL that has failed or has changed nothing, so that only the words can show it.
    pub fn looks_like_change(&self) -> bool {
        self.changes_schema() || self.starts_with(&["DO"]).is_some() && self.has_word(DEFINING_VERBS)
    }

    fn has_word(&self, wanted: &[&str]) -> bool {
        let mut words = self.text.split(|character: char| !character.is_ascii_alphanumeric() && character != '_');
        words.any(|word| wanted.iter().any(|it| it.eq_ignore_ascii_case(word)))
    }

    /// The body of a `DO` may have DDL too, which only its run finds out.
    pub fn may_change_schema(&self) -> bool {
        self.changes_schema() || self.starts_with(&["DO"]).is_some()
    }

    pub fn changes_schema(&self) -> bool {
        self.starts_with(DEFINING_VERBS).is_some()
    }

    /// Whether it selects one constant and nothing else, as a pool does to test a connection.
    pub fn is_ping(&self) -> bool {
        let is_word = |word: &str| word.chars().all(|character| character.is_ascii_alphanumeric() || character == '_');
        let is_constant = |word: &str| {
            let quoted = word.strip_prefix('\'').and_then(|rest| rest.strip_suffix('\''));
            quoted.is_some_and(is_word) || word.parse::<u32>().is_ok() || word.eq_ignore_ascii_case("true")
        };
        match Vec::from_iter(self.text.split_whitespace().take(5))[..] {
            [select, constant, ref rest @ ..] if select.eq_ignore_ascii_case("SELECT") && is_constant(constant) => {
                rest.is_empty() || matches!(rest, [word, name] if word.eq_ignore_ascii_case("AS") && is_word(name))
            }
            _ => false,
        }
    }

    /// Whether its first word shows that it writes. If not it still may, through a function or `FOR UPDATE`.
    pub fn is_write(&self) -> bool {
        self.starts_with(&["INSERT", "UPDATE", "DELETE", "MERGE", "COPY"]).is_some() || self.changes_schema()
    }

    pub fn starts_with(&self, words: &[&'static str]) -> Option<&'static str> {
        let text = self.text.as_bytes();
        let first = &text[..text.iter().take_while(|byte| byte.is_ascii_alphabetic()).count()];
        words.iter().copied().find(|word| word.as_bytes().eq_ignore_ascii_case(first))
    }
}

impl Call {
    pub fn new(statement: Arc<Statement>, input: Input) -> Self {
        Self {
            statement,
            input,
            read_only: false,
            delay_micros: 0,
            waited_until: None,
            locked_at: None,
            locks: None,
            rows_max: None,
            allows_other_columns: false,
            seen: None,
            is_seen_verbatim: false,
            has_seen_plan: None,
            won: None,
            guesses: None,
            settings: None,
            has_cursors: false,
            is_in_block: None,
            tables_in_use: None,
            cursor_tables: None,
            shown: None,
            taken: None,
            has_lapsed: None,
            has_only_looked_up: false,
            rows_seen: None,
            may_be_cut: false,
            nesting: None,
            supply: None,
            statement_of: None,
            is_lookup: false,
            sent: None,
            outline: None,
        }
    }

    /// None is the default.
    pub fn search_path(&self) -> Option<&str> {
        tidemark_sql::setting::changed(self.settings.as_deref(), "search_path")
    }

    /// Whether the client can be given an answer with these `columns`.
    pub fn fits(&self, columns: Option<&[Column]>) -> bool {
        let promised = self.statement.results.as_ref().filter(|_| !self.allows_other_columns);
        promised.is_none_or(|promised| promised == columns.unwrap_or_default())
    }

    /// Roughly how much there is to read before any row is touched.
    pub fn bytes(&self) -> usize {
        self.statement.text.len()
            + self.shown.as_ref().map_or(0, Shown::footprint)
            + match &self.input {
                Input::Parameters(values) => values.iter().map(Value::footprint).sum(),
                Input::Copy(copy) => copy.data.len(),
                Input::Validation(_)
                | Input::Reservation(_)
                | Input::CleanUp
                | Input::Counters
                | Input::CleanUpOf(_)
                | Input::CountersOf(_)
                | Input::RowClaims(_)
                | Input::Sweep(_)
                | Input::Findings(_)
                | Input::Claim(_)
                | Input::Slot(_)
                | Input::Locks(_)
                | Input::Advance(_)
                | Input::Compilation
                | Input::FailedCompilation => 0,
            }
    }
}

impl Report {
    pub fn new(answers: Vec<Answer>, end: End) -> Self {
        Self {
            answers,
            end,
            last_values: None,
            unused_locks: None,
            guesses: None,
            other_destinations: None,
            referral: None,
            untold_locks: None,
            only_begins_alike: None,
            large_writes: Vec::new(),
            executed: Vec::new(),
            taken: None,
            misplacement: None,
            has_notified: None,
            has_tried_to_write: false,
            has_failed_at_home: false,
            locks: Vec::new(),
            has_claimed: false,
            needs_leader: false,
            has_written: false,
            has_defined: false,
        }
    }

    pub fn failed(error: SqlError) -> Self {
        Self::new(Vec::new(), End::Failed(error))
    }
}

impl Answer {
    /// Roughly the memory that it takes, and so the most that it adds to a report.
    pub fn footprint(&self) -> usize {
        let columns = self.columns.as_deref().unwrap_or_default().iter().map(Column::footprint).sum::<usize>();
        let taken = self.taken.as_ref().map_or(0, |taken| taken.footprint());
        columns
            + taken
            + footprint(&self.rows)
            + self.notices.iter().map(|notice| notice.fields.footprint()).sum::<usize>()
    }

    /// What it would take in a request id's record. Rows that are on disk or yet to come are never encoded, so those count as more than any limit.
    pub fn bytes_to_record(&self) -> usize {
        self.footprint()
            + if self.spool.is_some() || self.cut.is_some() { crate::executor::ANSWER_BYTES_MAX + 1 } else { 0 }
    }

    /// A cryptographic hash, because a collision would commit a transaction on an answer that no longer holds.
    pub fn digest(&self) -> Digest {
        if let Some(cut) = &self.cut {
            return partial_digest(self.columns.as_deref().unwrap_or_default(), &cut.tally);
        }
        let last_values = self.last_values.as_ref().and_then(|values| values.lasting());
        // Their origins are left out. A table that the transaction makes has another OID if anything else has taken one meanwhile.
        let columns =
            self.columns.as_ref().map(|all| Vec::from_iter(all.iter().map(|it| (&it.name, it.of, it.modifier))));
        let large = Spool::digest(&self.rows, self.spool.as_deref());
        let rows = if self.tag == Tag::ExplainAnalyze || large.is_some() { &[][..] } else { &self.rows };
        let shown = digest(&(columns, rows, &self.tag, &self.notices, last_values, &self.unused_locks));
        let shown = large.map_or(shown, |large| digest(&(shown, large)));
        self.changed_rows.as_ref().map_or(shown, |changed| digest(&(shown, changed)))
    }
}

/// What stands for as much of an answer as has been computed.
pub fn partial_digest(columns: &[Column], tally: &Tally) -> Digest {
    digest(&("part", Vec::from_iter(columns.iter().map(|it| (&it.name, it.of, it.modifier))), tally.digest()))
}

/// What stands for the answer of a call that failed, if its transaction goes on from a savepoint.
pub fn error_digest(error: &SqlError) -> Digest {
    digest(&("error", error))
}

/// For [`Call::sent`], from each parameter's declared type, whether it is binary, and its bytes.
pub fn sent_digest<'a>(parameters: impl Iterator<Item = (u32, bool, Option<&'a [u8]>)>) -> Digest {
    digest(&Vec::from_iter(parameters.map(|(oid, is_binary, bytes)| (oid, is_binary, bytes.map(<&ByteSlice>::from)))))
}

pub fn footprint(rows: &[Vec<Value>]) -> usize {
    size_of_val(rows) + rows.iter().flatten().map(Value::weight).sum::<usize>()
}

pub(crate) fn digest(value: &impl Encodable) -> Digest {
    let digest = encoding::with_encoded(value, |bytes| ring::digest::digest(&ring::digest::SHA256, bytes));
    Digest::from(*digest.as_ref().first_chunk().expect("a digest has 32 bytes"))
}

pub(crate) fn encode(value: &impl Encodable) -> Bytes {
    encoding::encode(value).into()
}

#[cfg(test)]
mod tests {
    use tidemark_sql::CopyFormat;

    use super::*;

    #[test]
    fn the_data_of_a_copy_is_held_once_while_its_program_is_encoded() {
        let (options, data) = (CopyOptions::of(CopyFormat::Text), Bytes::from("1\n".repeat(1000)));
        let input = Input::Copy(Box::new(CopyData { table: "t".into(), options, data: data.clone(), columns: None }));
        let mut program = Program::of(Call::new(Statement::plain("INSERT INTO t VALUES ($1)"), input));
        let encoded = program.encode_and_share();
        let Input::Copy(copy) = &program.calls[0].input else { panic!("it is no longer a COPY") };
        assert!(copy.data == data && encoded.as_ptr_range().contains(&copy.data.as_ptr()));
        assert_eq!(Program::encode(&program), encoded);
    }
}
