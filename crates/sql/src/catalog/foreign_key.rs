//! A foreign key's definition. It is stored as it is, so its fields are a disk format.

use minicbor::{Decode, Encode};
use tidemark_base::OwnerId;

use super::{Table, quoted, shown_name};

/// Part of the *child* table, whose rows refer to those of a *parent*.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct ForeignKey {
    #[n(0)]
    pub name: String,
    #[n(1)]
    pub columns: Vec<usize>,
    #[n(2)]
    pub parent: String,
    #[n(3)]
    pub parent_columns: Vec<usize>,
    #[n(4)]
    pub rules: ReferenceRules,
    /// False after `NOT VALID`.
    #[n(5)]
    pub is_valid: bool,
    /// Each pair of different owners, the parent's and the child's, between whose rows there may be a reference. A delete
    /// must look at all of those children. They follow from the copies that there were when the constraint was made or
    /// validated, and are kept so that a later change of copies cannot hide a child. Rows that were there unchecked may refer to any owner.
    #[n(6)]
    pub crossings: Vec<(OwnerId, OwnerId)>,
    /// The places in `columns` of those that `ON DELETE SET NULL` or `SET DEFAULT` lists. From format 11 on.
    #[n(7)]
    pub set_on_delete: Option<Vec<usize>>,
    /// Set, from format 11 on, once `crossings` are known to cover every row. Until then see [`crate::survey`].
    #[n(8)]
    pub has_all_crossings: Option<bool>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct ReferenceRules {
    #[n(0)]
    pub on_delete: ReferentialAction,
    #[n(1)]
    pub on_update: ReferentialAction,
    #[n(2)]
    pub deferral: Deferral,
    /// `MATCH FULL`: either all the columns are NULL or none is.
    #[n(3)]
    pub matches_fully: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[cbor(index_only)]
pub enum ReferentialAction {
    #[default]
    #[n(0)]
    NoAction,
    #[n(1)]
    Restrict,
    #[n(2)]
    Cascade,
    #[n(3)]
    SetNull,
    #[n(4)]
    SetDefault,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[cbor(index_only)]
pub enum Deferral {
    #[default]
    #[n(0)]
    NotDeferrable,
    #[n(1)]
    InitiallyImmediate,
    #[n(2)]
    InitiallyDeferred,
}

impl ForeignKey {
    /// Whether it has the owner column on both sides, so that no row can refer to another owner's.
    pub fn keeps_to_owner(&self, child: &Table, parent: &Table) -> bool {
        self.columns.iter().zip(&self.parent_columns).any(|pair| pair == (&child.key[0], &parent.key[0]))
    }

    pub fn admits(&self, parent_owner: OwnerId, child_owner: OwnerId) -> bool {
        parent_owner == child_owner || self.crossings.contains(&(parent_owner, child_owner))
    }

    pub fn may_lack_crossings(&self) -> bool {
        self.has_all_crossings.is_none()
    }

    /// `found` has every pair of owners between whose rows there is a reference.
    pub fn complete_crossings(&mut self, found: Vec<(OwnerId, OwnerId)>) {
        self.crossings.extend(found.into_iter().filter(|(parent, child)| parent != child));
        self.crossings.sort_unstable();
        self.crossings.dedup();
        self.has_all_crossings = Some(true);
    }

    /// None if it has no such list.
    pub fn columns_set_on_delete(&self) -> Option<Vec<usize>> {
        Some(self.set_on_delete.as_ref()?.iter().map(|&place| self.columns[place]).collect())
    }

    /// As `pg_get_constraintdef` gives it.
    pub fn definition(&self, child: &Table, parent: &Table) -> String {
        let list = |table: &Table, columns: &[usize]| {
            Vec::from_iter(table.column_names(columns).into_iter().map(quoted)).join(", ")
        };
        let (columns, parent_columns) = (list(child, &self.columns), list(parent, &self.parent_columns));
        let set = self.columns_set_on_delete().map(|columns| list(child, &columns));
        let (clauses, validity) = (self.rules.clauses(set), if self.is_valid { "" } else { " NOT VALID" });
        format!("FOREIGN KEY ({columns}) REFERENCES {}({parent_columns}){clauses}{validity}", shown_name(&parent.name))
    }
}

impl ReferenceRules {
    /// With a space before each.
    pub fn clauses(self, set_on_delete: Option<String>) -> String {
        let mut clauses = String::from(if self.matches_fully { " MATCH FULL" } else { "" });
        for (event, action) in [("UPDATE", self.on_update), ("DELETE", self.on_delete)] {
            if action != ReferentialAction::NoAction {
                clauses += &format!(" ON {event} {}", action.words());
            }
        }
        clauses.extend(set_on_delete.map(|list| format!(" ({list})")));
        clauses
            + match self.deferral {
                Deferral::NotDeferrable => "",
                Deferral::InitiallyImmediate => " DEFERRABLE",
                Deferral::InitiallyDeferred => " DEFERRABLE INITIALLY DEFERRED",
            }
    }
}

impl ReferentialAction {
    pub fn words(self) -> &'static str {
        match self {
            Self::NoAction => "NO ACTION",
            Self::Restrict => "RESTRICT",
            Self::Cascade => "CASCADE",
            Self::SetNull => "SET NULL",
            Self::SetDefault => "SET DEFAULT",
        }
    }
}
