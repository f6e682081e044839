//! A `FROM` whose names are resolved, and which waits for the planner. No finished plan has one.

use std::ops::Range;

use super::{Expr, Slot, Source};

/// Sources that are joined by inner and left joins, before their order is chosen.
#[derive(Clone, Default)]
pub struct Sources {
    pub list: Vec<Joined>,
    /// The conditions of the inner joins.
    pub conditions: Vec<Expr>,
}

#[derive(Clone)]
pub struct Joined {
    pub part: Part,
    /// Its row, or for a join all the slots of its sources.
    pub row: Range<Slot>,
    pub for_update: bool,
    /// If it is the nullable side of a join, it has its own condition.
    pub optional: bool,
    pub on: Option<Expr>,
    /// The columns that the source itself reads, if it is lateral.
    pub reads: Vec<Slot>,
    /// Whether nothing could tell how often it is run.
    pub is_repeatable: bool,
    /// Whether its query may run again within the statement, and it then has the same rows. See [`super::Kept`].
    pub may_be_kept: bool,
    /// See [`super::Input::presence`].
    pub presence: Option<Slot>,
    /// The number of the source among those of the statement's outlines. The planner has no use for it.
    pub leaf: Option<usize>,
}

#[expect(clippy::large_enum_variant, reason = "nearly all are the large one")]
#[derive(Clone)]
pub enum Part {
    Source(Source),
    /// A join on the nullable side of another.
    Group(Sources),
    /// Each side with its slots, and the condition.
    Full(Box<[(Sources, Range<Slot>); 2]>, Option<Expr>),
}

impl Sources {
    pub fn of(joined: Joined) -> Self {
        Self { list: vec![joined], conditions: vec![] }
    }

    /// The inner join of the two.
    pub fn beside(mut self, other: Self, on: Option<Expr>) -> Self {
        self.list.extend(other.list);
        self.conditions.extend(other.conditions.into_iter().chain(on));
        self
    }

    /// With those inside nested joins.
    pub fn count(&self) -> usize {
        let count = |joined: &Joined| joined.part.groups().iter().map(|group| group.count()).sum::<usize>().max(1);
        self.list.iter().map(count).sum()
    }

    pub fn take_only(&mut self) -> Option<Joined> {
        if self.list.len() == 1 { self.list.pop() } else { None }
    }

    /// The conditions of all its joins, nested ones included.
    pub fn all_conditions(&mut self) -> Vec<&mut Expr> {
        let mut all = Vec::from_iter(&mut self.conditions);
        for joined in &mut self.list {
            all.extend(&mut joined.on);
            match &mut joined.part {
                Part::Source(_) => {}
                Part::Group(sources) => all.extend(sources.all_conditions()),
                Part::Full(sides, on) => all.extend(sides.iter_mut().flat_map(|it| it.0.all_conditions()).chain(on)),
            }
        }
        all
    }
}

impl Joined {
    /// A join reads what its sources read, besides `reads`.
    pub fn new(part: Part, row: Range<Slot>, mut reads: Vec<Slot>) -> Self {
        let members = || part.groups().into_iter().flat_map(|sources| &sources.list);
        reads.extend(members().flat_map(|joined| &joined.reads));
        Self {
            is_repeatable: members().all(|joined| joined.is_repeatable),
            part,
            row,
            for_update: false,
            optional: false,
            on: None,
            reads,
            may_be_kept: false,
            presence: None,
            leaf: None,
        }
    }
}

impl Part {
    fn groups(&self) -> Vec<&Sources> {
        match self {
            Self::Source(_) => vec![],
            Self::Group(sources) => vec![sources],
            Self::Full(sides, _) => sides.iter().map(|(sources, _)| sources).collect(),
        }
    }
}
