//! Compiled statements: trees in which every name, type and operator has been resolved.
//!
//! Everything that varies at run time lives in a numbered **slot** of the current frame: parameters, variables, and
//! the columns of each row being looked at. So a correlated subquery or a statement in a function needs no binding,
//! and running one allocates nothing for its inputs. A plan is immutable, and shared between threads.

mod derived;
mod expr;
mod formulas;
mod query;
mod reach;
mod reference;
mod routine;
mod table_uses;
mod trigger;
mod unplanned;
mod window;
mod write;

use std::collections::BTreeSet;
use std::sync::Arc;

use tidemark_value::ChangedSettings;

pub use derived::{CreateFrom, Refresh};
pub use expr::{Builtin, Comparison, Expr, Intrinsic, Operation, Subquery, SubqueryKind, Use};
pub use formulas::Formulas;
pub use query::{
    AggregateCall, Bound, Branch, Choice, Claim, Combination, Expansion, FullJoin, Generator, Grouping, GroupingSets,
    Hashing, Input, Kept, LateOutputs, Locks, Needs, NumberUse, Probe, Recursion, Scan, Select, SetCall, SortKey,
    Source, Stored,
};
pub use reach::{Hiding, KeyTest, Match, Reach, RowTest, Test};
pub use reference::{Reference, References};
pub use routine::{
    Attempt, CAUGHT_FIELDS, Dynamic, Fetching, Handler, Head, Raise, Routine, Rows, RowsAllowed, Step, Taker, Taking,
    Target,
};
pub use table_uses::TableUses;
pub use trigger::{Attachment, Firing, TRIGGER_ROWS, Triggers};
pub use unplanned::{Joined, Part, Sources};
pub use window::{WindowCall, WindowFunction, WindowPass, Windows};
pub use write::{Arbiters, Change, Conflict, Insert, JoinedWrite, Merge, MergeClause, Write, WriteKind};

use crate::catalog::Dependency;
use crate::error::{Checked, SqlError, unsupported};
use crate::role::{Requirement, RoleStatement};
use crate::sampling::{Guesses, Wear};
use crate::setting::changed;
use crate::syntax::schema_tree::Schema;
use crate::syntax::tree::Name;
use crate::{Description, Tag};

pub type Slot = usize;

/// One statement, with every function that it may call.
pub struct Plan {
    /// Declared types from which its parameters' would be inferred. See [`crate::Engine::check_inferred`].
    pub inferred_from: std::sync::OnceLock<Box<[tidemark_value::Type]>>,
    /// As a client's statement, and as one that a step runs. Only counters need them.
    pub tested: [std::sync::OnceLock<crate::compile::TestedSlots>; 2],
    /// See [`Unit::is_dynamic`]. Its functions do not count.
    pub is_dynamic: bool,
    pub description: Arc<Description>,
    pub action: Action,
    pub frame_slots: usize,
    pub assumes: Assumptions,
    /// For each of the statement's callees, its index in `routines`.
    pub links: Vec<usize>,
    /// Each with its own links.
    pub routines: Vec<(Arc<Routine>, Vec<usize>)>,
    pub dependencies: crate::catalog::Dependencies,
    /// Those of the statement itself. Each function has its own.
    pub requirements: Vec<Requirement>,
    /// See [`Unit::guarded`].
    pub guarded: BTreeSet<Requirement>,
    pub chances: BTreeSet<Chance>,
    pub reads_feed_or_draw: bool,
    /// This covers its functions too.
    pub reads_clock: bool,
    /// Whether it writes or locks rows without the help of a function.
    pub writes_itself: bool,
    /// See [`Unit::uses_temporary`]. Its functions do not count.
    pub uses_temporary: bool,
    /// Whether it only calls the triggers of a `TRUNCATE`.
    pub is_for_triggers: bool,
    /// See [`crate::run::by_key`].
    pub is_by_key: bool,
    /// See [`Unit::hidden_version`]. So does this.
    pub hidden_version: Option<String>,
    pub guesses: Guesses,
    /// Of the samples that it and its functions were planned from.
    pub wear: Vec<Arc<Wear>>,
    /// [`TableUses::scanned`], if its answer depends only on rows and so can be computed in [portions](crate::Portion). Otherwise none.
    pub streamed_tables: Vec<(tidemark_base::TableId, Option<Expr>)>,
    /// Roughly the memory that it keeps alive.
    pub bytes: usize,
}

impl Plan {
    /// What a role needs in order to begin the statement.
    pub fn all_requirements(&self) -> impl Iterator<Item = &Requirement> {
        self.requirements.iter().chain(self.links.iter().map(|&index| &self.routines[index].0.execution))
    }
}

pub enum Action {
    Data(Data),
    /// A query of the one row that a procedure gives.
    Call(Data),
    /// An insert of one row of parameters.
    Copy(Data),
    Explain(Data),
    /// `EXPLAIN ANALYZE`, which runs it too.
    Analyze(Data),
    Schema(Schema),
    CreateFrom(Box<CreateFrom>),
    Refresh(Box<Refresh>),
    /// `LOCK TABLE`.
    Lock(Expr),
    Notify(Expr),
    Do(Vec<Step>),
    /// No names means all.
    SetConstraints(Vec<Name>, bool),
    Role(RoleStatement),
    /// A statement that has nothing to do here, such as VACUUM.
    Nothing(Tag),
}

#[derive(Clone)]
#[expect(clippy::large_enum_variant, reason = "there is one for each statement, and a box would cost each run a step")]
pub enum Data {
    Select(Select),
    Write(Write),
    Merge(Box<Merge>),
    With(Box<WithWrites>),
    /// One that PostgreSQL would fail to plan. It ends in this error, unless it comes upon another.
    Refused(Box<Data>, SqlError),
}

/// A statement with named queries that write.
#[derive(Clone)]
pub struct WithWrites {
    pub main: Data,
    pub writes: Vec<Arc<Stored>>,
    /// Those of all its parts.
    pub memos: Vec<Slot>,
    pub reaches: Vec<Reach>,
}

impl Action {
    /// Whether it may change the catalog.
    pub fn defines(&self) -> bool {
        matches!(self, Self::Schema(_) | Self::Role(_) | Self::CreateFrom(_) | Self::Refresh(_))
    }
}

impl Data {
    /// Whether it may read after something has been written, and so needs the rows as they were when it began.
    #[inline]
    pub fn keeps_snapshot(&self) -> bool {
        match self {
            Self::Select(select) => select.keeps_snapshot,
            Self::Write(write) => write.keeps_snapshot,
            Self::Merge(_) | Self::With(_) => true,
            Self::Refused(..) => false,
        }
    }

    /// The [`Select::outline`] of each part that runs whether or not another reads it.
    pub fn outlines(&self) -> Vec<usize> {
        match self {
            Self::Select(select) => vec![select.outline],
            Self::Write(write) => vec![write.outline],
            Self::Merge(merge) => {
                let inserts = merge.writes().filter(|write| matches!(write.kind, WriteKind::Insert(_)));
                inserts.map(|write| write.outline).chain([merge.outline]).collect()
            }
            Self::With(all) => {
                all.writes.iter().map(|it| &it.statement).chain([&all.main]).flat_map(Self::outlines).collect()
            }
            Self::Refused(data, _) => data.outlines(),
        }
    }

    /// The part that gives the statement its rows and its command tag.
    pub fn main(&self) -> &Self {
        if let Self::With(statement) = self { &statement.main } else { self }
    }
}

/// A part of a statement that could come out otherwise in another run: it is volatile, or picks among ties or by the clock.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct Chance {
    /// Its [`Select::outline`], unless it is a function or `VALUES`.
    pub query: Option<usize>,
    pub reads_tables: bool,
    pub is_by_local_state: bool,
    /// The columns of the queries around it that it reads.
    pub outer: Vec<Slot>,
}

/// What a statement or a function needs from outside itself, and may do.
#[derive(Default)]
pub struct Unit {
    pub frame_slots: usize,
    /// Calls go by index into this, so that a function can be compiled once, before those that it calls.
    pub callees: Vec<Callee>,
    pub dependencies: Vec<Dependency>,
    /// Whether one of its names has found a temporary table.
    pub uses_temporary: bool,
    pub requirements: Vec<Requirement>,
    /// What a role would need in order to run the queries of the views itself.
    pub waived: BTreeSet<Requirement>,
    /// The same, for the views that could show more if they read less.
    pub guarded: BTreeSet<Requirement>,
    pub tables: TableUses,
    pub writes: bool,
    pub has_volatile_call: bool,
    pub chances: BTreeSet<Chance>,
    pub reads_feed_or_draw: bool,
    pub reads_clock: bool,
    /// A table whose `_version` it uses, although that [is refused](crate::catalog::Table::hides_versions).
    pub hidden_version: Option<String>,
    pub locks_rows: bool,
    pub calls_advisory_locks: bool,
    /// Whether it cancels statements or ends connections.
    pub signals: bool,
    pub reads_system_tables: bool,
    /// Whether it uses a view or a function of Tidemark's own, whose answer at one position may change.
    pub reads_node: bool,
    pub reads_settings: bool,
    pub reads_sequences: bool,
    pub looks_up_names: bool,
    /// Whether its steps are compiled only as it runs.
    pub is_dynamic: bool,
    /// Whether a part of a PL/pgSQL body did not compile, and fails if it is reached.
    pub has_failing_step: bool,
    pub assumes: Assumptions,
    pub literals: Literals,
    /// Whether it calls `nextval`, and the sequences that it names.
    pub draws: bool,
    pub sequences: Vec<String>,
    /// See [`crate::sampling::Oracle::finish`].
    pub guesses: Vec<u8>,
    pub wear: Vec<Arc<Wear>>,
    pub bytes: usize,
}

impl Unit {
    pub fn depending_on(self, dependencies: Vec<Dependency>) -> Self {
        Self { uses_temporary: dependencies.iter().any(Dependency::is_temporary), dependencies, ..self }
    }

    /// Whether it reads anything that each site has its own of. The parts of `tidemark each` share one time.
    pub fn reads_local_state(&self) -> bool {
        self.reads_settings || self.looks_up_names || self.reads_system_tables
    }
}

/// The literals that PostgreSQL reads once, when a view, a default or a check is made, and that we could read otherwise later.
#[derive(Clone, Copy, Default)]
pub struct Literals {
    /// A name of an object that no rename or DROP would notice, as in `'f'::regproc`.
    pub has_loose_name: bool,
}

/// The settings that a statement's result depends on.
#[derive(Clone, Copy, Default)]
pub struct Assumptions {
    /// Any zone will do from format 12 on, but it must not change under a cursor.
    pub time_zone: bool,
    /// Only the default is implemented.
    pub interval_style: bool,
}

impl Unit {
    /// For [`Plan::streamed_tables`].
    pub fn take_streamed_tables(
        &mut self,
        action: &Action,
        description: &Description,
    ) -> Vec<(tidemark_base::TableId, Option<Expr>)> {
        let has_effects = description.can_write || self.draws || self.calls_advisory_locks || self.signals;
        let reads_more =
            self.reads_node || self.reads_system_tables || self.reads_sequences || description.looks_up_names;
        let may_stream = matches!(action, Action::Data(Data::Select(_))) && !has_effects && !reads_more;
        if may_stream { std::mem::take(&mut self.tables.scanned) } else { Vec::new() }
    }
}

impl Assumptions {
    pub fn add(&mut self, other: Self) {
        self.time_zone |= other.time_zone;
        self.interval_style |= other.interval_style;
    }

    /// Fails unless they hold for a session with these `settings`.
    #[inline]
    pub fn check(self, settings: Option<&ChangedSettings>) -> Checked<()> {
        if self.interval_style && changed(settings, "intervalstyle").is_some() {
            let hint = "Select the interval itself, use to_char, or SET LOCAL IntervalStyle = postgres.";
            return Err(unsupported("an interval as text or JSON in this IntervalStyle", hint));
        }
        Ok(())
    }
}

/// A function, by its name and its place among those of that name.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Callee {
    pub name: String,
    pub overload: usize,
    /// The `SET search_path` of the innermost function with one that it is called from. Linking fills this in.
    pub inherited_path: Option<Arc<str>>,
    /// Set if it is called as a trigger.
    pub attachment: Option<Arc<Attachment>>,
    /// Whether its steps are compiled [late](crate::compile::Late) although it has no `EXECUTE`. Linking fills this in too.
    pub is_late: bool,
}
