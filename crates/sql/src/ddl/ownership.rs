//! Decides who owns a table's rows, and lays out its key accordingly.
//!
//! To the layers below, every table's key is an owner and then some columns. A table without an owner column gets an internal
//! one, which always names its home site, and a table without a primary key gets an internal row id.

use bytes::Bytes;
use tidemark_base::{Fragment, LayoutId};
use tidemark_value::{Modifier, Type, key};

use super::{Statement, proof};
use crate::catalog::{Block, Counter, Sequence, quoted, written_name};
use crate::catalog::{Catalog, HOME_COLUMN, ROW_ID_COLUMN, Table, TableColumn, literal, resolve_type, shown_name};
use crate::compile::sequences_in_default;
use crate::drawing;
use crate::error::{Checked, Result, SqlError, fail, sqlstate, unsupported};
use crate::syntax::parse_expression;
use crate::syntax::schema_tree::TableOptions;
use crate::syntax::tree::Expr;

pub const LOCAL_SITE: &str = "tidemark.local_site()";

pub enum Ownership {
    /// This column names each row's owner.
    Column(usize),
    /// This site owns all the rows.
    Home(String),
}

impl Ownership {
    pub fn of(table: &Table) -> Self {
        table.home.clone().map_or(Self::Column(table.key[0]), Self::Home)
    }

    /// What `WITH (...)` or `SET (...)` asks for, if anything.
    pub fn declared(table: &Table, options: &TableOptions, catalog: &Catalog) -> Checked<Option<Self>> {
        let placement = catalog.access.placement();
        Ok(match (&options.owner_column, options.home.as_deref()) {
            (None, None) => None,
            (Some(_), Some(_)) => {
                return Err(SqlError::invalid_parameter("a table cannot have both an owner column and a home"));
            }
            (Some(name), None) => {
                let missing = || fail(sqlstate::UNDEFINED_COLUMN, format!("column \"{name}\" does not exist"));
                let column = table.column(name).filter(|&at| !table.columns[at].is_hidden).ok_or_else(missing)?;
                if !is_string(table.columns[column].of) {
                    return Err(fail(sqlstate::DATATYPE_MISMATCH, "an owner column must be text or varchar"));
                }
                Some(Self::Column(column))
            }
            // A retired site stays the home of its tables, which its heir writes.
            (None, Some(site)) if placement.site_ever_named(site).is_some() => Some(Self::Home(site.to_owned())),
            (None, Some("local")) => Some(Self::Home(placement.site_name(catalog.access.site()).to_owned())),
            (None, Some(other)) => {
                let error =
                    SqlError::invalid_parameter(format!("\"{other:.63}\" is not a site, so it cannot be a home"));
                return Err(error.with_hint("Name a site in quotes, or write 'local' for this one."));
            }
        })
    }

    /// For a new table that declares neither. `text_names_owner` is the setting of that name.
    pub fn by_default(table: &Table, primary_key: &[usize], text_names_owner: Option<bool>, catalog: &Catalog) -> Self {
        let placement = catalog.access.placement();
        if let Some(home) = placement.home_of(&table.name) {
            return Self::Home(home.to_owned());
        }
        // With the owner as its whole key, a table has one row for each site. A lone text is far more often an id.
        let text_names_owner = text_names_owner.unwrap_or(primary_key.len() > 1);
        let is_listed = placement.lists_owners_of(&table.name);
        match primary_key
            .first()
            .filter(|&&first| is_listed || table.columns[first].generation.is_none())
            .map(|&first| (first, table.columns[first].of))
        {
            Some((first, of)) if is_listed && is_string(of) || text_names_owner && of == Type::Text => {
                Self::Column(first)
            }
            _ => Self::Home(placement.site_name(catalog.access.site()).to_owned()),
        }
    }

    /// The layout for `table`, which is about to get new storage.
    pub fn layout(&self, table: &Table, catalog: &Catalog) -> LayoutId {
        let (placement, name) = (catalog.access.placement(), &table.name);
        let like = match self {
            _ if table.id.is_temporary() => return table.id.layout,
            Self::Home(site) if placement.home_of(name) != Some(site) => LayoutId::HOME,
            _ => placement.layout(name),
        };
        if like == like.unless_named() { placement.layout_for_new(name, like, table.id.serial) } else { like }
    }
}

/// Copies go by a table's layout, which is in its rows' keys. So a table cannot take a name that the cluster file places
/// otherwise: queries would silently lack the rows that the file promises.
pub fn require_placed_as(table: &Table, name: &str, catalog: &Catalog) -> Checked<()> {
    let listed = catalog.access.placement().layout(name);
    if listed == LayoutId::PRIVATE || listed == table.id.layout {
        return Ok(());
    }
    let name = shown_name(name);
    let hint = format!(
        "It would not get those copies. Rename the old table instead, create {name} anew, and copy the rows into it; or \
         first take {name} out of the cluster file with `tidemark apply`."
    );
    Err(unsupported("renaming a table to a name that the cluster file gives copies", &hint))
}

/// Sets the key of a table that has no rows under its present id. `primary_key` is its name and columns, if it has one.
pub fn arrange_key(
    table: &mut Table,
    primary_key: Option<(String, Vec<usize>)>,
    ownership: Ownership,
    catalog: &mut Catalog,
) -> Result {
    let (name, declared) = primary_key.unwrap_or_default();
    declared.iter().for_each(|&column| table.columns[column].not_null = true);
    for column in table.columns.iter_mut().filter(|column| column.is_internal()) {
        (column.not_null, column.default) = (false, None);
    }
    let owner = match ownership {
        Ownership::Home(site) => {
            let owner = internal_column(table, HOME_COLUMN, Type::Text, literal(&site));
            if let Some(marker) = catalog.access.placement().site_ever_named(&site).map(Fragment::home_marker)
                && !table.id.is_temporary()
                && catalog.access.get(&marker)?.is_none()
            {
                catalog.access.put(marker, Bytes::new())?;
            }
            table.home = Some(site);
            owner
        }
        Ownership::Column(owner) => {
            super::generated::require_given_owner(table, owner)?;
            if !declared.contains(&owner) {
                require_generated_id(table, &declared, owner, catalog)?;
                table.columns[owner].default.get_or_insert_with(|| LOCAL_SITE.to_owned());
            }
            (table.home, table.columns[owner].not_null) = (None, true);
            owner
        }
    };
    table.key = [owner].into_iter().chain(declared.iter().copied().filter(|&column| column != owner)).collect();
    if declared.is_empty() {
        let row_id = internal_column(table, ROW_ID_COLUMN, Type::Uuid, "tidemark.new_row_id()".to_owned());
        table.key.push(row_id);
    }
    let is_stored = |column: &usize| !table.key.contains(column) || !key::round_trips(table.columns[*column].of);
    table.stored = (0..table.columns.len()).filter(is_stored).collect();
    (table.key_name, table.declared_key) = (name, Some(declared).filter(|declared| *declared != table.key));
    Ok(())
}

pub fn is_string(of: Type) -> bool {
    matches!(of, Type::Text | Type::Varchar)
}

/// No site can see all the keys of such a table, so they are unique only because of where they come from.
pub fn require_generated_id(table: &Table, key: &[usize], owner: usize, catalog: &mut Catalog) -> Result {
    if let [id] = key {
        let column = &table.columns[*id];
        let default = column.default.as_deref().map(parse_expression).transpose()?;
        let is_call = |name| default.as_ref().is_some_and(|default| is_call_of(name, default));
        let rounds = matches!(column.modifier, Modifier::Numeric { scale: ..0, .. });
        let keeps_ids = column.of.is_integer() || is_string(column.of) || column.of == Type::Numeric && !rounds;
        let is_drawn = (keeps_ids || catalog.is_restoring)
            && is_call("nextval")
            && sequences_in_default(table, column, catalog.access)?.len() == 1;
        if is_drawn || is_call("gen_random_uuid") || table.accepts_ids {
            return Ok(());
        }
    }
    let hint = format!(
        "No one site could vouch for it. Put {} in the primary key, or make that one serial, identity or gen_random_uuid() column.",
        table.columns[owner].name
    );
    Err(unsupported("a primary key that has neither the owner column nor a generated id", &hint).into())
}

/// Whether `expr` is that call and no more, except for casts that lose nothing. Anything else might make two values equal.
fn is_call_of(function: &str, expr: &Expr) -> bool {
    match expr {
        Expr::Call(call) => {
            call.name.name == function && call.name.qualifier.as_deref().is_none_or(|it| it == "pg_catalog")
        }
        Expr::Cast(operand, to) => {
            resolve_type(to).is_ok_and(|(of, modifier)| {
                modifier == Modifier::None && (is_string(of) || of.is_integer() || of == Type::Uuid)
            }) && is_call_of(function, operand)
        }
        _ => false,
    }
}

/// The sequence on which alone it rests that the table's primary keys differ between owners, if there is one.
pub fn id_sequence(table: &Table, catalog: &mut Catalog) -> Result<Option<String>> {
    match table.key_columns() {
        [id] if table.has_owner_outside_key() => {
            Ok(sequences_in_default(table, &table.columns[*id], catalog.access)?.pop())
        }
        _ => Ok(None),
    }
}

/// Refuses a change, called `what`, after which the table's sequence may give ids that its rows have already.
pub fn require_no_older_ids(table: &Table, what: &str, catalog: &mut Catalog) -> Checked<()> {
    // A table that has been rewritten is new, and yet has rows.
    let is_empty = |&owner: &_| catalog.access.keys_written(Fragment { table: table.id, owner }).is_empty();
    let has_no_rows = table.is_new() && table.owners(catalog.access.placement()).iter().all(is_empty);
    if has_no_rows || table.accepts_ids { Ok(()) } else { Err(may_repeat_ids(table, what)) }
}

/// Refuses to move a `sequence` back, by a change that is called `what`, if a table's ids rest on it.
pub fn require_no_ids_from(sequence: &Sequence, what: &str, catalog: &mut Catalog) -> Result {
    for table in catalog.tables()? {
        if id_sequence(&table, catalog)?.is_some_and(|name| name == sequence.name) {
            // Read by its name, it is known to be new if this transaction has made or emptied it.
            require_no_older_ids(&*catalog.named_table(&table.name)?, what, catalog)?;
        }
    }
    Ok(())
}

/// Refuses `setval`, or a restart, at a value that is no site's, or that may be an id already.
pub fn require_forward(sequence: &Sequence, counter: Counter, catalog: &mut Catalog) -> Result {
    if sequence.is_before_all_blocks(counter) {
        let hint = "Use ALTER SEQUENCE ... RESTART WITH, which divides the values among the sites anew.";
        return Err(unsupported("setval before the values that the sequence was made with", hint).into());
    }
    let mut reached = drawing::counter(sequence, catalog.access)?.into_iter().chain([sequence.floor]);
    match reached.any(|reached| sequence.is_behind(counter, reached)) {
        true => require_no_ids_from(sequence, "moving back the sequence for the ids", catalog),
        false => Ok(()),
    }
}

/// For a table whose owner has just moved out of its key, or that has just stopped accepting ids: fails if a row at any site has
/// an id that some site may yet draw. Nothing is known here of the other sites' counters, so all their values count.
pub fn require_drawn_ids(table: &Table, statement: &mut Statement, catalog: &mut Catalog) -> Result {
    let sequence = id_sequence(table, catalog)?.map(|name| catalog.sequence(&name)).transpose()?.flatten();
    let Some(sequence) = sequence.filter(|_| !table.accepts_ids) else { return Ok(()) };
    let (here, counter) = (catalog.access.site(), drawing::counter(&sequence, catalog.access)?);
    let (placement, id) = (catalog.access.placement(), &table.columns[table.key_columns()[0]]);
    let undrawn = placement.sites().flat_map(|site| sequence.undrawn(site, counter.filter(|_| site == here)));
    let number = id_as_number(id);
    let within = |block: Block| block.as_condition_on(&number);
    let mut tests: Vec<_> = undrawn.chain(sequence.unclaimed(placement)).map(within).collect();
    // What has yet to be divided.
    tests.push(format!("{number} {} {}", if sequence.increment > 0 { ">" } else { "<" }, sequence.divided_through));
    let hint = format!(
        "No site can see whether another has an id. First run SELECT setval({}, N) at this site, where N is the {} {} at any site.",
        literal(&written_name(&sequence.name)),
        if sequence.increment > 0 { "highest" } else { "lowest" },
        quoted(&id.name)
    );
    let what = "ids that the sequence may have yet to give, in the rows of a table whose owner is outside its key";
    let rule = proof::Rule {
        predicate: format!("NOT ({})", tests.join(" OR ")),
        reference: None,
        holds_for_older_rows: false,
        shown: &[],
        violation: &|_| unsupported(what, &hint),
    };
    proof::prove(&mut table.clone(), &rule, statement, catalog)?;
    // The counter is past the values that nodes have in stock, and a row may have one of those. Setting it ends the stocks.
    counter.map_or(Ok(()), |_| drawing::set_counter(&sequence, counter, catalog.access))
}

/// In SQL. It is NULL for a string that no sequence gives.
pub fn id_as_number(id: &TableColumn) -> String {
    let name = quoted(&id.name);
    if is_string(id.of) || id.of == Type::Bpchar {
        format!("CASE WHEN {name}::text ~ '^-?[0-9]+$' THEN {name}::text::numeric END")
    } else {
        name
    }
}

fn may_repeat_ids(table: &Table, what: &str) -> SqlError {
    let hint = format!(
        "No site can see whether another has an id. If you know that none will repeat, first run ALTER TABLE {} SET \
         (tidemark.accepts_ids = on).",
        shown_name(&table.name)
    );
    unsupported(format!("{what} of a table whose owner is outside its key"), &hint)
}

fn internal_column(table: &mut Table, name: &str, of: Type, default: String) -> usize {
    let at = table.column(name).unwrap_or_else(|| {
        table.columns.push(TableColumn { is_hidden: true, ..TableColumn::new(name.to_owned(), of, Modifier::None) });
        table.columns.len() - 1
    });
    (table.columns[at].not_null, table.columns[at].default) = (true, Some(default));
    at
}
