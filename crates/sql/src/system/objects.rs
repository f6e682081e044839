//! The schema as PostgreSQL would have it, from which every system table and function is computed.
//!
//! A relation's OID follows from its serial number, so it is the same at every site and survives a rename. Our catalog does not
//! number its other objects, and theirs are hashes of their names, in a range of their own. All fit a signed 32-bit integer.

use std::collections::{BTreeMap, HashMap};

use tidemark_value::{Modifier, Text, Type};

use super::Caller;
use crate::Grantee;
use crate::catalog::{ColumnStyle, Function, ReferenceRules};

pub const CATALOG_SCHEMA: u32 = 11;
pub const PUBLIC_SCHEMA: u32 = 2200;
pub const INFORMATION_SCHEMA: u32 = 13_000;
pub const TEMPORARY_SCHEMA: u32 = 13_001;
pub const FOUNDER: u32 = 10;
/// PostgreSQL's own objects have lower ones, and tools rely on that.
pub const FIRST_USER_OID: u32 = 16_384;
pub const FIRST_HASHED_OID: u32 = 1 << 30;
pub const DATABASE_NAME: &str = "tidemark";

/// The OIDs of the tables that list each class of objects.
pub mod class {
    pub const TYPE: u32 = 1247;
    pub const ROUTINE: u32 = 1255;
    pub const RELATION: u32 = 1259;
    pub const DEFAULT: u32 = 2604;
    pub const CONSTRAINT: u32 = 2606;
    pub const RULE: u32 = 2618;
    pub const SCHEMA: u32 = 2615;
    pub const TRIGGER: u32 = 2620;
    pub const EXTENSION: u32 = 3079;
}

pub struct Objects {
    pub caller: Caller,
    pub schemas: Vec<Schema>,
    /// The schemas that exist and are named in `search_path`, in its order.
    pub search_path: Vec<u32>,
    pub relations: Vec<Relation>,
    pub constraints: Vec<Constraint>,
    pub routines: Vec<Routine>,
    pub roles: Vec<Role>,
    /// Those of one table are together, in the order of their names.
    pub triggers: Vec<TableTrigger>,
    pub publications: Vec<crate::catalog::Publication>,
    pub types: Vec<super::user_types::DefinedType>,
    /// By an object's OID and a column's number or zero: the object's class, and what COMMENT has said.
    pub comments: BTreeMap<(u32, i32), (u32, String)>,
    /// Where each relation, constraint and routine is in its list. A relation is there under its row type's OID too.
    pub places: HashMap<u32, usize>,
    /// The places of the relations of each name.
    pub relations_by_name: HashMap<Text, Vec<usize>>,
}

pub struct Schema {
    pub oid: u32,
    pub name: Text,
}

#[derive(Clone, Default)]
pub struct Relation {
    pub oid: u32,
    pub name: Text,
    pub schema: u32,
    /// As in `pg_class`: `r` for a table, `i` for an index, `S` for a sequence, `v` for a view and `m` for a
    /// materialized one.
    pub kind: char,
    /// Zero unless it is a table or a view.
    pub row_type: u32,
    pub columns: Vec<Attribute>,
    pub has_indexes: bool,
    /// A foreign key that starts or ends here counts, since in PostgreSQL it takes some.
    pub has_triggers: bool,
    pub check_count: i32,
    pub index: Option<Index>,
    pub sequence: Option<Sequence>,
    /// A view's query.
    pub query: Option<String>,
    /// See [`super::qualified::is_outgrown`]. Only a dump asks.
    pub is_outgrown: bool,
    pub is_unpopulated: bool,
    /// The catalog's names of the objects that a view uses, directly or not.
    pub uses: Vec<String>,
    pub grants: crate::catalog::Grants,
    /// Where its rows or entries are. A primary key that the rows are stored by has none of its own.
    pub stored: Option<tidemark_base::TableId>,
    /// The same for a table's indexes.
    pub stored_indexes: Vec<tidemark_base::TableId>,
}

#[derive(Clone)]
pub struct Attribute {
    pub name: Text,
    /// From 1. A column that was dropped leaves a gap.
    pub number: i32,
    pub of: Type,
    pub modifier: Modifier,
    pub not_null: bool,
    /// Its OID, and its text.
    pub default: Option<(u32, String)>,
    /// `a` for GENERATED ALWAYS AS IDENTITY, and `d` for BY DEFAULT.
    pub identity: Option<char>,
    /// Its `default` is then its expression.
    pub is_generated: bool,
}

#[derive(Clone)]
pub struct Index {
    pub table: u32,
    /// Their numbers in the table, with zero for an expression. The included ones come last.
    pub columns: Vec<i32>,
    /// How many of those are not just included.
    pub key_count: usize,
    pub expressions: Vec<String>,
    pub predicate: Option<String>,
    /// The columns that its texts read.
    pub reads: Vec<i32>,
    pub styles: Vec<ColumnStyle>,
    pub is_unique: bool,
    pub is_primary: bool,
}

#[derive(Clone)]
pub struct Sequence {
    pub of: Type,
    pub start: i64,
    pub increment: i64,
    pub min: i64,
    pub max: i64,
    pub cache: i64,
    /// The table and the number of the column that it belongs to.
    pub owner: Option<(u32, i32)>,
    /// Whether that column draws from it as an identity. It may own other sequences too.
    pub is_identity: bool,
}

#[derive(Default)]
pub struct Constraint {
    pub oid: u32,
    pub name: Text,
    /// Zero if it is that of the `domain`.
    pub table: u32,
    pub domain: u32,
    /// As in `pg_constraint`: `p` for a primary key, `u` for UNIQUE, `c` for CHECK and `f` for a foreign key.
    pub kind: char,
    pub columns: Vec<i32>,
    /// The index behind it. For a foreign key that is the one on the columns that it refers to.
    pub index: u32,
    pub check: Option<String>,
    pub is_not_valid: bool,
    pub foreign: Option<Foreign>,
    pub is_deferrable: bool,
    pub is_deferred: bool,
}

/// What a foreign key refers to.
pub struct Foreign {
    /// Of the child.
    pub set_on_delete: Option<Vec<i32>>,
    pub table: u32,
    pub columns: Vec<i32>,
    pub rules: ReferenceRules,
}

pub struct TableTrigger {
    pub oid: u32,
    pub table: u32,
    pub function: u32,
    /// The numbers of those of `UPDATE OF`.
    pub columns: Vec<i32>,
    pub trigger: crate::catalog::Trigger,
}

pub struct Routine {
    pub oid: u32,
    pub name: Text,
    pub schema: u32,
    /// The OID of its result's type.
    pub result: u32,
    pub function: Function,
}

pub struct Role {
    pub oid: u32,
    pub name: Text,
    pub is_superuser: bool,
    pub can_log_in: bool,
    pub may_replicate: bool,
    /// None for the founder and the built-in groups.
    pub serial: Option<u32>,
    pub grantee: Grantee,
    pub connections_max: Option<u32>,
    /// The groups that it is a member of.
    pub groups: Vec<u32>,
}

impl Objects {
    /// No table has more rows than this.
    pub fn count(&self) -> usize {
        let width = |relation: &Relation| relation.columns.last().map_or(0, |last| last.number as usize);
        let columns = self.relations.iter().map(|relation| 1 + width(relation)).sum::<usize>();
        let arguments = self.routines.iter().map(|routine| 1 + routine.function.arguments.len()).sum::<usize>();
        columns
            + arguments
            + self.constraints.iter().map(|one| 1 + one.columns.len()).sum::<usize>()
            + self.comments.len()
            + self.schemas.len()
            + self.roles.len()
            + 3 * self.triggers.len()
            + self.publications.iter().map(|it| 1 + self.tables_of(it).len()).sum::<usize>()
            + self.types.iter().map(|it| 2 + it.stored.labels().len()).sum::<usize>()
    }

    pub fn relation(&self, oid: u32) -> Option<&Relation> {
        self.relations.get(*self.places.get(&oid)?).filter(|relation| relation.oid == oid)
    }

    pub fn relation_of_row_type(&self, oid: u32) -> Option<&Relation> {
        self.relations.get(*self.places.get(&oid)?).filter(|relation| relation.row_type == oid)
    }

    pub fn constraint(&self, oid: u32) -> Option<&Constraint> {
        self.constraints.get(*self.places.get(&oid)?).filter(|constraint| constraint.oid == oid)
    }

    pub fn routine(&self, oid: u32) -> Option<&Routine> {
        self.routines.get(*self.places.get(&oid)?).filter(|routine| routine.oid == oid)
    }

    pub fn role(&self, oid: u32) -> Option<&Role> {
        self.roles.iter().find(|role| role.oid == oid)
    }

    pub fn role_named(&self, name: &str) -> Option<&Role> {
        self.roles.iter().find(|role| role.name == name)
    }

    pub fn schema_name(&self, oid: u32) -> Option<&str> {
        self.schemas.iter().find(|schema| schema.oid == oid).map(|schema| schema.name.as_str())
    }

    pub fn schema_named(&self, name: &str) -> Option<u32> {
        self.schemas.iter().find(|schema| schema.name == name).map(|schema| schema.oid)
    }

    /// Where a name without a schema is looked for. Unless the path has places for them, `pg_temp` and `pg_catalog` come first.
    pub fn searched_schemas(&self) -> impl Iterator<Item = u32> {
        let implicit = (!self.search_path.contains(&CATALOG_SCHEMA)).then_some(CATALOG_SCHEMA);
        let temporary = self.schema_name(TEMPORARY_SCHEMA).map(|_| TEMPORARY_SCHEMA);
        let temporary = temporary.filter(|schema| !self.search_path.contains(schema));
        temporary.into_iter().chain(implicit).chain(self.search_path.iter().copied())
    }

    /// In `schema`, or else in the first of the searched ones that has it.
    pub fn relation_named(&self, schema: Option<u32>, name: &str) -> Option<&Relation> {
        let all = self.relations_by_name.get(name)?.iter().map(|&place| &self.relations[place]);
        let within = |schema| all.clone().find(|relation| relation.schema == schema);
        schema.map_or_else(|| self.searched_schemas().find_map(within), within)
    }

    /// Whether its bare name finds it.
    pub fn is_visible(&self, relation: &Relation) -> bool {
        self.relation_named(None, &relation.name).is_some_and(|found| found.oid == relation.oid)
    }

    /// The tables and the views.
    pub fn tables(&self) -> impl Iterator<Item = &Relation> {
        self.relations.iter().filter(|relation| matches!(relation.kind, 'r' | 'v'))
    }

    pub fn indexes(&self) -> impl Iterator<Item = (&Relation, &Index)> {
        self.relations.iter().filter_map(|relation| Some((relation, relation.index.as_ref()?)))
    }

    pub fn sequences(&self) -> impl Iterator<Item = (&Relation, &Sequence)> {
        self.relations.iter().filter_map(|relation| Some((relation, relation.sequence.as_ref()?)))
    }

    /// Each constraint, with its table.
    pub fn constraints_of_tables(&self) -> impl Iterator<Item = (&Constraint, &Relation)> {
        self.constraints.iter().filter_map(|constraint| Some((constraint, self.relation(constraint.table)?)))
    }
}

impl Relation {
    pub fn column(&self, number: i32) -> Option<&Attribute> {
        Some(&self.columns[self.columns.binary_search_by_key(&number, |column| column.number).ok()?])
    }
}

impl Attribute {
    pub fn new(name: &str, number: i32, of: Type, modifier: Modifier) -> Self {
        Self {
            name: name.into(),
            number,
            of,
            modifier,
            not_null: false,
            default: None,
            identity: None,
            is_generated: false,
        }
    }
}

/// Among types, only those of tables' rows have such OIDs.
pub fn is_hashed_oid(oid: u32) -> bool {
    oid >= FIRST_HASHED_OID
}

/// An OID for what `key` identifies. It is FNV-1a, which unlike Rust's own hasher is the same in every release.
pub fn hashed_oid(key: &str) -> u32 {
    let hash = key.bytes().fold(0x811c_9dc5_u32, |hash, byte| (hash ^ u32::from(byte)).wrapping_mul(0x0100_0193));
    FIRST_HASHED_OID + hash % FIRST_HASHED_OID
}
