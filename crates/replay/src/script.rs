//! What a client sends for one transaction, in a form that can be sent again: to another node, or to PostgreSQL.

use std::fmt::{self, Display, Write};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// One transaction. It is written in full before any of it is sent, so it never depends on its own answers.
pub struct Request {
    /// Unique in a run. Its writes leave it in their rows' `tx` column.
    pub number: i64,
    pub site: String,
    /// Whether it is sent to another site than that.
    pub is_forwarded: bool,
    /// The name of the way in which it is sent.
    pub style: &'static str,
    /// The client sends each at once, and waits for all its answers before it sends the next.
    pub exchanges: Vec<Vec<Action>>,
    /// Whether it is sent under a request id, and so may be repeated.
    pub has_id: bool,
    /// Whether it writes a row with its `tx` whenever it commits, and not only when it has some other effect.
    pub always_stamps: bool,
    pub bound: Bound,
}

/// What a request's settings demand of its position.
#[derive(Clone, PartialEq)]
pub enum Bound {
    None,
    AtLeast(Position),
    Exactly(Position),
}

/// Opaque. Positions compare as bytes.
pub type Position = String;

/// Begins each value that has come from a sequence. PostgreSQL draws other values, so they are only checked for repeats.
pub const DRAWN: &str = "drawn ";

/// `configuration_limit_exceeded`, as the workload raises it.
pub const OVER_QUOTA: &str = "53400";

#[derive(Clone)]
pub enum Action {
    /// One query string, with the parameters written into it.
    Query(Vec<Statement>),
    /// Parse, Bind and Describe. A prepared statement is parsed only once on each connection.
    Bind {
        portal: &'static str,
        statement: Statement,
        is_prepared: bool,
        wants_binary: bool,
    },
    /// A `row_limit` of 0 is no limit.
    Execute {
        portal: &'static str,
        row_limit: i32,
    },
    Flush,
    Sync,
}

#[derive(Clone)]
pub struct Statement {
    /// The name of its generator, or empty for those that only frame others.
    pub kind: &'static str,
    pub text: String,
    /// What PostgreSQL runs in its place, if the answer depends on which rows a site holds.
    pub reference_text: Option<String>,
    pub parameters: Vec<Value>,
    pub effect: Effect,
    /// The SQLSTATEs that it may meet on a healthy cluster.
    pub errors: &'static [&'static str],
    /// Whether it returns several rows in no particular order.
    pub is_unordered: bool,
    /// Whether the client carries on if it breaks a constraint or a quota. It has an exchange to itself, and ROLLBACK TO is next.
    pub is_caught: bool,
    /// For `COPY ... FROM STDIN (FORMAT csv)`.
    pub copy_rows: Vec<Vec<Value>>,
    /// The client remembers the last value returned under this name, to use in later requests.
    pub remember_as: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Effect {
    Reads,
    /// As one or the other of its neighbours here, depending on the schema of the moment.
    ReadsOrStamps,
    /// It can write, and if it does, then it sets some row's `tx`.
    Stamps,
    /// It can write without setting any `tx`, or undo what another statement has set.
    Writes,
}

#[derive(Clone)]
pub enum Value {
    Null,
    Integer(i64),
    Text(String),
    /// Text that is made only when it is sent, so that a long run need not keep it.
    Filler {
        seed: u64,
        bytes: usize,
    },
}

#[derive(Clone, Copy, PartialEq)]
pub enum Dialect {
    Tidemark,
    PostgreSql,
}

impl Action {
    pub fn statements(&self) -> &[Statement] {
        match self {
            Self::Query(statements) => statements,
            Self::Bind { statement, .. } => std::slice::from_ref(statement),
            Self::Execute { .. } | Self::Flush | Self::Sync => &[],
        }
    }
}

impl Request {
    pub fn statements(&self) -> impl Iterator<Item = &Statement> {
        self.exchanges.iter().flatten().flat_map(Action::statements)
    }

    pub fn effect(&self) -> Effect {
        self.statements().map(|statement| statement.effect).max().unwrap_or(Effect::Reads)
    }

    pub fn can_write(&self) -> bool {
        self.effect() >= Effect::Stamps
    }

    /// The protocol has the answers of earlier statements go out before a COPY asks for its data.
    pub fn is_one_piece(&self) -> bool {
        self.exchanges.len() == 1 && self.statements().skip(1).all(|statement| statement.copy_rows.is_empty())
    }
}

impl Statement {
    pub fn new(effect: Effect, text: impl Into<String>, parameters: impl IntoIterator<Item = Value>) -> Self {
        Self {
            kind: "",
            text: text.into(),
            reference_text: None,
            parameters: parameters.into_iter().collect(),
            effect,
            errors: &[],
            is_unordered: false,
            is_caught: false,
            copy_rows: Vec::new(),
            remember_as: None,
        }
    }

    /// One with no parameters and no effect on rows.
    pub fn plain(text: impl Into<String>) -> Self {
        Self::new(Effect::Reads, text, [])
    }

    pub fn may_fail(self, errors: &'static [&'static str]) -> Self {
        Self { errors, ..self }
    }

    pub fn may_drop_values(&self) -> bool {
        self.text.contains("DROP ") && self.text.contains(" TABLE ")
    }

    /// Has it name the owners that it means. An advisory lock is then given at only one site.
    pub fn do_without_scope(&mut self) {
        match &self.reference_text {
            Some(named) if named.contains("WHERE port IN") => self.text.clone_from(named),
            _ if self.kind == "advisory-lock" => self.errors = &["55P03", "55T03"],
            _ => {}
        }
    }

    pub fn unordered(self) -> Self {
        Self { is_unordered: true, ..self }
    }

    pub fn text_for(&self, dialect: Dialect) -> &str {
        self.reference_text.as_ref().filter(|_| dialect == Dialect::PostgreSql).unwrap_or(&self.text)
    }

    /// With a literal in place of each parameter, of which there are at most nine.
    pub fn inlined(&self, dialect: Dialect) -> String {
        self.substitute(dialect, Value::literal)
    }

    pub fn csv(&self) -> String {
        let field =
            |value: &Value| value.text().map_or_else(String::new, |text| format!("\"{}\"", text.replace('"', "\"\"")));
        self.copy_rows.iter().map(|row| Vec::from_iter(row.iter().map(field)).join(",") + "\n").collect()
    }

    fn substitute(&self, dialect: Dialect, show: impl Fn(&Value) -> String) -> String {
        if self.parameters.is_empty() {
            return self.text_for(dialect).into();
        }
        let mut pieces = self.text_for(dialect).split('$');
        let start = pieces.next().unwrap_or_default().to_owned();
        pieces.fold(start, |text, piece| {
            text + &show(&self.parameters[usize::from(piece.as_bytes()[0] - b'1')]) + &piece[1..]
        })
    }
}

impl Value {
    pub fn text(&self) -> Option<String> {
        match self {
            Self::Null => None,
            Self::Integer(number) => Some(number.to_string()),
            Self::Text(text) => Some(text.clone()),
            Self::Filler { seed, bytes } => {
                let mut letters = vec![0_u8; *bytes];
                ChaCha8Rng::seed_from_u64(*seed).fill(&mut letters[..]);
                Some(letters.into_iter().map(|byte| char::from(b'0' + byte % 64)).collect())
            }
        }
    }

    fn literal(&self) -> String {
        match self {
            Self::Integer(number) => format!("({number})"),
            _ => self.text().map_or_else(|| "NULL".into(), |text| format!("'{}'", text.replace('\'', "''"))),
        }
    }
}

impl From<i64> for Value {
    fn from(number: i64) -> Self {
        Self::Integer(number)
    }
}

impl From<&str> for Value {
    fn from(text: &str) -> Self {
        Self::Text(text.into())
    }
}

impl From<String> for Value {
    fn from(text: String) -> Self {
        Self::Text(text)
    }
}

impl Display for Statement {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(&self.substitute(Dialect::Tidemark, |value| match value {
            Value::Filler { bytes, .. } => format!("<{bytes} bytes>"),
            _ => value.literal(),
        }))
    }
}

/// A line for each exchange.
impl Display for Request {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let id = if self.has_id { ", under a request id" } else { "" };
        write!(formatter, "request {} at {} ({}{id})", self.number, self.site, self.style)?;
        for exchange in &self.exchanges {
            formatter.write_str("\n    >")?;
            for action in exchange {
                formatter.write_char(' ')?;
                match action {
                    Action::Query(statements) => statements.iter().try_for_each(|one| write!(formatter, "{one}; ")),
                    Action::Bind { portal, statement, is_prepared, .. } => {
                        write!(formatter, "Bind {portal}[{statement}]{}", if *is_prepared { " prepared" } else { "" })
                    }
                    Action::Execute { portal, row_limit } => write!(formatter, "Execute {portal}({row_limit})"),
                    Action::Flush => formatter.write_str("Flush"),
                    Action::Sync => formatter.write_str("Sync"),
                }?;
            }
        }
        Ok(())
    }
}
