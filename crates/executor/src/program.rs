//! A transaction as data: what a session sends to the leader, and the report that comes back.
//!
//! A run of a program depends on nothing but the program and what it reads, so the same code serves a read on a view,
//! a statement on a snapshot, a replay, and the run that commits. Answers hold values rather than protocol messages,
//! so a repeated request may ask for other formats than the first did.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidemark_base::Position;
use tidemark_sql::{Column, CopyOptions, Notice, RowVersion, Tag, Trial, TrialStep};
use tidemark_value::{SqlError, Timestamp, Type, Value};

use crate::guard::{Notes, Read};
use crate::{Identity, RequestId};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Program {
    pub now: Timestamp,
    pub seed: u64,
    /// None is the founder.
    pub identity: Option<Arc<Identity>>,
    pub calls: Vec<Call>,
    pub request_id: Option<RequestId>,
    /// False if the client wants the answers but not the effects.
    pub commit: bool,
}

/// One execution of a statement.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Call {
    pub statement: Arc<Statement>,
    pub input: Input,
    pub read_only: bool,
    /// How long after the program's `now` its statement arrived.
    pub delay_micros: u64,
    /// How many rows the client fetches at first, if it has set a limit. No later row may have side effects.
    pub rows_max: Option<u32>,
    /// The client has not been told the statement's columns after all, and will be told those of the answer.
    pub allows_other_columns: bool,
    /// The answer that the client has been given, which every later run must give too.
    pub seen: Option<Digest>,
    /// If that answer was a compare-and-set's success: the key, and the version that it must still have.
    pub won: Option<Box<RowVersion>>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Statement {
    pub text: String,
    pub parameters: Vec<Type>,
    /// The columns of its result, if the client has been promised them.
    pub results: Option<Vec<Column>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Input {
    Parameters(Vec<Value>),
    Copy(Box<CopyData>),
    /// A step in the validation of a new unique index, instead of a statement. Only the node itself makes such a call.
    Validation(Box<(Trial, TrialStep)>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CopyData {
    pub table: String,
    pub options: CopyOptions,
    pub data: Bytes,
}

pub type Digest = [u8; 16];

/// What came of a run.
#[derive(Debug, Serialize, Deserialize)]
pub struct Report {
    /// For the calls that the client has not seen, as far as the run got.
    pub answers: Vec<Answer>,
    pub end: End,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum End {
    Done,
    /// The call after the last answer failed.
    Failed(SqlError),
    /// This call did not give the answer that the client saw.
    Changed {
        call: usize,
        reads: Vec<Read>,
    },
    /// The request id was used by the transaction at this position. The answers, if any, are its own.
    Repeat(Position),
    /// The request id was used by the transaction at this position, which had other statements or parameters.
    RequestIdTaken(Position),
    /// This call adds a unique index, and can go on only once every site has validated its own rows against it.
    NeedsValidation {
        call: usize,
        indexes: Vec<Trial>,
    },
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Answer {
    pub columns: Option<Vec<Column>>,
    pub rows: Vec<Vec<Value>>,
    pub tag: Tag,
    pub notices: Vec<Notice>,
    // The rest is not sent: only the session, which runs on snapshots itself, has any use for it.
    #[serde(skip)]
    pub locks_rows: bool,
    /// Only kept on a snapshot.
    #[serde(skip)]
    pub notes: Notes,
    #[serde(skip)]
    pub won: Option<RowVersion>,
    #[serde(skip)]
    pub unvalidated: Vec<Trial>,
}

impl Program {
    pub fn empty() -> Self {
        Self {
            now: Timestamp::from_unix_micros(0),
            seed: 0,
            identity: None,
            calls: Vec::new(),
            request_id: None,
            commit: false,
        }
    }

    /// Other calls, under the same role, time and random seed. It has no request id, and does not commit.
    pub fn with_calls(&self, calls: Vec<Call>) -> Self {
        Self { identity: self.identity.clone(), calls, request_id: None, commit: false, ..*self }
    }

    /// One call that the node itself makes, with the founder's rights.
    pub fn of(call: Call) -> Self {
        Self { calls: vec![call], commit: true, ..Self::empty() }
    }

    pub fn encode(&self) -> Bytes {
        encode(self)
    }
}

impl Statement {
    /// A statement with no parameters, of which the client has been told nothing.
    pub fn plain(text: &str) -> Arc<Self> {
        Arc::new(Self { text: text.to_owned(), parameters: Vec::new(), results: None })
    }

    pub fn changes_schema(&self) -> bool {
        self.starts_with(&["CREATE", "DROP", "ALTER", "GRANT", "REVOKE"]).is_some()
    }

    /// Whether its first word shows that it writes. If not it still may, through a function or `FOR UPDATE`.
    pub fn is_write(&self) -> bool {
        self.starts_with(&["INSERT", "UPDATE", "DELETE", "COPY"]).is_some() || self.changes_schema()
    }

    pub(crate) fn starts_with(&self, words: &[&'static str]) -> Option<&'static str> {
        let first = self.text.split(|character: char| !character.is_ascii_alphabetic()).next()?;
        words.iter().copied().find(|word| word.eq_ignore_ascii_case(first))
    }
}

impl Call {
    pub fn new(statement: Arc<Statement>, input: Input) -> Self {
        Self {
            statement,
            input,
            read_only: false,
            delay_micros: 0,
            rows_max: None,
            allows_other_columns: false,
            seen: None,
            won: None,
        }
    }

    /// Whether the client can be given an answer with these `columns`.
    pub fn fits(&self, columns: Option<&[Column]>) -> bool {
        let promised = self.statement.results.as_ref().filter(|_| !self.allows_other_columns);
        promised.is_none_or(|promised| promised == columns.unwrap_or_default())
    }

    /// Roughly how much there is to read before any row is touched.
    pub fn bytes(&self) -> usize {
        self.statement.text.len()
            + match &self.input {
                Input::Parameters(values) => values.iter().map(Value::footprint).sum(),
                Input::Copy(copy) => copy.data.len(),
                Input::Validation(_) => 0,
            }
    }
}

impl Report {
    pub fn failed(error: SqlError) -> Self {
        Self { answers: Vec::new(), end: End::Failed(error) }
    }
}

impl Answer {
    /// Roughly the memory that it takes, and so the most that it adds to a report.
    pub fn footprint(&self) -> usize {
        let columns = self.columns.iter().flatten().map(Column::footprint).sum::<usize>();
        columns + footprint(&self.rows) + self.notices.iter().map(|notice| notice.fields.footprint()).sum::<usize>()
    }

    /// A cryptographic hash, because a collision would commit a transaction on an answer that no longer holds.
    pub fn digest(&self) -> Digest {
        digest(self)
    }
}

pub fn footprint(rows: &[Vec<Value>]) -> usize {
    size_of_val(rows) + rows.iter().flatten().map(Value::footprint).sum::<usize>()
}

pub(crate) fn digest(value: &impl Serialize) -> Digest {
    let digest = ring::digest::digest(&ring::digest::SHA256, &encode(value));
    *digest.as_ref().first_chunk().expect("a digest has 32 bytes")
}

pub(crate) fn encode(value: &impl Serialize) -> Bytes {
    postcard::to_extend(value, Vec::with_capacity(64)).expect("these types always serialize").into()
}
