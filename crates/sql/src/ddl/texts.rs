//! Keeps the meaning of the texts in the catalog: views, defaults, checks and indexes.
//!
//! PostgreSQL binds their names once. We compile them at each use, so two rules stand in for that:
//!
//! - A text is [stored](pin_written) with schemas and offsets written into it, so it depends on no search path or time zone, also in a backup.
//! - DDL [watches](Watch) each text that it may bear on. If one would afterwards [mean](crate::compile::meaning) something else,
//!   the statement edits it until it means the same again, or drops it for `CASCADE`, or is refused.

use crate::catalog::IndexForm;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::Range;

use tidemark_value::{Zone, wire};

use crate::catalog::{Catalog, PUBLIC, Signature, Table, full_name, literal, own_name, parse_name, quoted};
use crate::compile::{Binding, Meaning, Setting, literals_of_table, meaning, meaning_as_written};
use crate::error::{Result, sqlstate, unsupported};
use crate::plan::Literals;
use crate::syntax::{NAME_BYTES_MAX, Word, words};

/// Where a text is kept.
#[derive(Clone, PartialEq)]
pub enum Holder {
    /// With its column's place and name.
    Default {
        table: String,
        at: usize,
        column: String,
    },
    /// The same for a generated column.
    Generation {
        table: String,
        at: usize,
        column: String,
    },
    Check {
        table: String,
        name: String,
    },
    /// The one at this place among its [texts](IndexForm::texts).
    Index {
        table: String,
        name: String,
        at: usize,
    },
    /// The default of the argument at this place.
    Argument(Signature, usize),
    /// Its `WHEN`.
    Trigger {
        table: String,
        name: String,
    },
    /// One of its checks, or else its default.
    Domain {
        name: String,
        check: Option<String>,
    },
    View(String),
}

/// Some texts, each with what it meant before a change. One that did not compile then is left out.
pub struct Watch(pub Vec<(Holder, Meaning)>);

/// Other words for a part of a text.
pub type Edit = (Range<usize>, String);

struct Text {
    source: String,
    setting: Setting,
    search_path: Option<String>,
}

/// A text that this statement gives, in words that will always mean the same under the search path `to`.
pub fn pin_written(source: &str, setting: &Setting, to: Option<&str>, catalog: &mut Catalog) -> Result<String> {
    let from = crate::catalog::search_path(catalog.access);
    pin_from(source, setting, from.as_deref(), to, catalog)
}

/// The same for a text that is written under another path than the session's.
pub fn pin_from(
    source: &str,
    setting: &Setting,
    from: Option<&str>,
    to: Option<&str>,
    catalog: &mut Catalog,
) -> Result<String> {
    pin(&pin_moments(source, setting, from, catalog)?, setting, from, to, catalog)
}

/// Gives each literal `timestamptz` the offset that it has in the session's zone.
fn pin_moments(source: &str, setting: &Setting, path: Option<&str>, catalog: &mut Catalog) -> Result<String> {
    let zone = Zone::in_force();
    if catalog.is_restoring || !source.contains(['\'', '$']) {
        return Ok(source.to_owned());
    }
    // If it does not compile, the caller has better words for that.
    let wanted = meaning_as_written(source, setting, path, zone.clone(), catalog.access)?;
    let moments = wanted.bindings.iter().filter_map(|it| match it {
        Binding::Moment(value, of) => Some((*of, value.to_string())),
        _ => None,
    });
    let moments = BTreeSet::from_iter(moments);
    let types = BTreeSet::from_iter(moments.iter().map(|(of, _)| *of));
    let edit = |(range, word)| {
        let Word::String(text) = word else { return None };
        let mut readings = types.iter().filter_map(|&of| Some((of, wire::read_text(of, &text).ok()?.to_string())));
        readings.find(|it| moments.contains(it)).map(|(_, shown)| (range, literal(&shown)))
    };
    let edits = Vec::from_iter(words(source)?.into_iter().filter_map(edit));
    // Here it would mean the same without offsets, but not to a client in another zone that is shown the text.
    if zone.is_like_utc() {
        let pinned = edited(source, &edits);
        let is_alike = edits.is_empty() || meaning(&pinned, setting, path, catalog.access)? == wanted;
        return Ok(if is_alike { pinned } else { source.to_owned() });
    }
    let text = Text { source: source.to_owned(), setting: setting.clone(), search_path: path.map(str::to_owned) };
    let refusal = || {
        unsupported("this local time in a stored expression", "Write its offset, as in '2027-01-31 14:30+08'.").into()
    };
    text.edited_to_mean(&wanted, &edits, catalog)?.ok_or_else(refusal)
}

/// `source`, which was written under the search path `from`, in words that mean the same under the search path `to`.
pub fn pin(
    source: &str,
    setting: &Setting,
    from: Option<&str>,
    to: Option<&str>,
    catalog: &mut Catalog,
) -> Result<String> {
    let mut source = source.to_owned();
    if from == to {
        return Ok(source);
    }
    let wanted = meaning(&source, setting, from, catalog.access)?;
    match wanted.error {
        // The caller has better words for that.
        Some(error)
            if error.code == sqlstate::UNDEFINED_COLUMN && matches!(setting, Setting::Value | Setting::NewValue(_)) =>
        {
            return Ok(source);
        }
        Some(error) => return Err(error.into()),
        None => {}
    }
    let mut own_schemas = from.and_then(|path| crate::catalog::identifiers(path, ',')).unwrap_or_default();
    own_schemas.retain(|schema| schema != PUBLIC && !schema.contains('.'));
    // The usual schemas are written only if they must be.
    for schemas in [own_schemas, vec![PUBLIC.to_owned()], vec!["pg_catalog".to_owned()]] {
        // Each try compiles the whole text, so names that stand in like places are first tried together.
        for is_grouped in [true, false].into_iter().filter(|_| !schemas.is_empty()) {
            if meaning(&source, setting, to, catalog.access)? == wanted {
                return Ok(source);
            }
            for schema in &schemas {
                let (groups, mut kept) = (qualifications(&source, schema, is_grouped, catalog)?, Vec::new());
                let mut left = vec![&groups[..]];
                while let Some(some) = left.pop().filter(|some| !some.is_empty()) {
                    let mut tried = Vec::from_iter(kept.iter().copied().chain(some.iter().flatten()));
                    tried.sort_by_key(|(range, _)| range.start);
                    if meaning(&edited(&source, tried.iter().copied()), setting, from, catalog.access)? == wanted {
                        kept = tried;
                    } else if some.len() > 1 {
                        left.extend(<[_; 2]>::from(some.split_at(some.len() / 2)));
                    }
                }
                source = edited(&source, kept);
            }
        }
    }
    if meaning(&source, setting, to, catalog.access)? == wanted {
        return Ok(source);
    }
    Err(unsupported("this use of the search path in a stored expression", "Write the schema before each name.").into())
}

/// The edits that put `schema` before each name that it has. A group has those of one name after one word, or else only one.
fn qualifications(source: &str, schema: &str, is_grouped: bool, catalog: &mut Catalog) -> Result<Vec<Vec<Edit>>> {
    let (words, mut groups) = (words(source)?, BTreeMap::<_, Vec<Edit>>::new());
    for (at, (range, word)) in words.iter().enumerate() {
        let is_dot = |at: usize| words.get(at).is_some_and(|(_, word)| *word == Word::Dot);
        let name = match word {
            Word::Name(name) if !is_dot(at.wrapping_sub(1)) && !is_dot(at + 1) => name.clone(),
            Word::String(text) if let Ok(name) = parse_name(text) => name.name,
            _ => continue,
        };
        let full = full_name(schema, &name);
        let is_builtin = schema == "pg_catalog" && super::function::is_builtin(&name);
        if !is_builtin
            && !catalog.is_taken(&full)?
            && catalog.functions(&full)?.is_empty()
            && catalog.stored_type(&full)?.is_none()
        {
            continue;
        }
        let written = format!("{}.{}", quoted(schema), quoted(&name));
        let written = if matches!(word, Word::String(_)) { literal(&written) } else { written };
        let before = source[..range.start].split_whitespace().next_back();
        groups.entry(((!is_grouped).then_some(at), before, name)).or_default().push((range.clone(), written));
    }
    Ok(groups.into_values().collect())
}

/// A default or a check that this statement has given `table`, as that is to store it. One from a backup is stored as it was.
pub fn pin_to_table(source: &str, setting: &Setting, table: &Table, catalog: &mut Catalog) -> Result<String> {
    if catalog.is_restoring {
        return Ok(source.to_owned());
    }
    pin_written(source, setting, table.search_path.as_deref(), catalog)
}

/// The same in `CREATE TABLE`. One that is given a search path has its texts written under that.
pub fn pin_new(source: &str, setting: &Setting, table: &Table, catalog: &mut Catalog) -> Result<String> {
    match table.search_path.as_deref() {
        None => pin_to_table(source, setting, table, catalog),
        path => pin_moments(source, setting, path, catalog),
    }
}

/// Has the defaults and checks of `table` mean what they did under its search path, which is to be `to` from now on.
pub fn pin_table(table: &mut Table, to: Option<String>, catalog: &mut Catalog) -> Result {
    let from = std::mem::replace(&mut table.search_path, to.clone());
    let row = Setting::Row(table.clone().into());
    for source in table.columns.iter_mut().filter_map(|column| column.default.as_mut()) {
        *source = pin(source, &Setting::Value, from.as_deref(), to.as_deref(), catalog)?;
    }
    for check in &mut table.checks {
        check.source = pin(&check.source, &row, from.as_deref(), to.as_deref(), catalog)?;
    }
    Ok(())
}

/// Refuses to store texts with `literals` that would not keep the meaning that they have for this statement.
pub fn require_lasting(literals: Literals, catalog: &Catalog) -> Result {
    if literals.has_loose_name && !catalog.is_restoring {
        let what = "a literal regproc, regprocedure or array of regclass in a stored expression";
        return Err(unsupported(what, "Cast it from text, and it is looked up at each use.").into());
    }
    Ok(())
}

/// The same for the defaults and checks of a table, apart from those that it has `kept` from before the statement.
pub fn require_lasting_in_table(name: &str, kept: Option<&Table>, catalog: &mut Catalog) -> Result {
    if catalog.is_restoring {
        return Ok(());
    }
    require_lasting(literals_of_table(&catalog.named_table(name)?, kept, catalog.access)?, catalog)
}

impl Watch {
    /// All that may use, or come to use, an object with one of these catalog's `names`.
    pub fn of_names(names: &[&str], catalog: &mut Catalog) -> Result<Self> {
        let mentions = Mentions::of(names);
        let mut holders = Vec::new();
        for table in catalog.tables()? {
            for (at, column) in table.columns.iter().enumerate() {
                if column.default.as_ref().is_some_and(|source| mentions.are_in(source)) {
                    holders.push(Holder::Default { table: table.name.clone(), at, column: column.name.clone() });
                }
            }
            let checks = table.checks.iter().filter(|check| mentions.are_in(&check.source));
            holders.extend(checks.map(|check| Holder::Check { table: table.name.clone(), name: check.name.clone() }));
            holders.extend(row_texts(&table, |source| mentions.are_in(source)));
        }
        for function in catalog.all_functions()? {
            for (at, argument) in function.arguments.iter().enumerate() {
                if argument.default.as_ref().is_some_and(|source| mentions.are_in(source)) {
                    holders.push(Holder::Argument(function.signature(), at));
                }
            }
        }
        for stored in catalog.stored_types()? {
            let Some(domain) = stored.domain() else { continue };
            let texts = domain
                .default
                .iter()
                .map(|it| (None, it))
                .chain(domain.checks.iter().map(|it| (Some(&it.name), &it.source)));
            let texts = texts.filter(|(_, source)| mentions.are_in(source));
            holders.extend(texts.map(|(check, _)| Holder::Domain { name: stored.name.clone(), check: check.cloned() }));
        }
        holders.extend(views(names, |source| mentions.are_in(source), catalog)?);
        Self::of(holders, catalog)
    }

    /// The views that use a table or a view, directly or not.
    pub fn of_views(name: &str, catalog: &mut Catalog) -> Result<Self> {
        Self::of(views(&[name], |_| false, catalog)?, catalog)
    }

    /// All that can name the columns of `table`.
    pub fn of_columns(table: &Table, catalog: &mut Catalog) -> Result<Self> {
        let checks =
            table.checks.iter().map(|check| Holder::Check { table: table.name.clone(), name: check.name.clone() });
        Self::of(
            checks.chain(row_texts(table, |_| true)).chain(views(&[&table.name], |_| false, catalog)?).collect(),
            catalog,
        )
    }

    fn of(holders: Vec<Holder>, catalog: &mut Catalog) -> Result<Self> {
        let mut all = Vec::new();
        for holder in holders {
            all.extend(holder.meaning(catalog)?.filter(|meaning| meaning.error.is_none()).map(|it| (holder, it)));
        }
        Ok(Self(all))
    }

    /// Those that are still there, and mean something else now.
    pub fn changed(&self, catalog: &mut Catalog) -> Result<Vec<Holder>> {
        let mut changed = Vec::new();
        for (holder, before) in &self.0 {
            changed.extend(holder.meaning(catalog)?.filter(|now| now != before).map(|_| holder.clone()));
        }
        Ok(changed)
    }

    /// Refuses a change, which is called `what`, if any means something else after it.
    pub fn require_unchanged(&self, what: &str, catalog: &mut Catalog) -> Result {
        self.changed(catalog)?.first().map_or(Ok(()), |holder| Err(holder.refusal(what)))
    }

    /// After a table or a view that may hold one has been renamed.
    pub fn rename(&mut self, old: &str, new: &str) {
        for (holder, _) in &mut self.0 {
            if let Holder::Default { table: name, .. }
            | Holder::Check { table: name, .. }
            | Holder::Index { table: name, .. }
            | Holder::Generation { table: name, .. }
            | Holder::Trigger { table: name, .. }
            | Holder::Domain { name, .. }
            | Holder::View(name) = holder
                && name == old
            {
                new.clone_into(name);
            }
        }
    }

    /// After a rename: gives each text those of its `edits` with which it means what it did.
    pub fn follow(&self, edits: impl Fn(&[(Range<usize>, Word)]) -> Vec<Edit>, catalog: &mut Catalog) -> Result {
        for (holder, wanted) in &self.0 {
            let Some(text) = holder.text(catalog)? else { continue };
            let found = text.edited_to_mean(wanted, &edits(&words(&text.source)?), catalog)?;
            let source = found.ok_or_else(|| holder.refusal("a rename"))?;
            if source != text.source {
                holder.put(source, catalog)?;
            }
        }
        Ok(())
    }
}

impl Text {
    /// The same word may name several things, so it tries one edit after another, and keeps those that take the compiler
    /// further along the `wanted` bindings.
    fn edited_to_mean(&self, wanted: &Meaning, edits: &[Edit], catalog: &mut Catalog) -> Result<Option<String>> {
        let source = |chosen: &[bool]| edited(&self.source, edits.iter().zip(chosen).filter(|it| *it.1).map(|it| it.0));
        let mut progress = |chosen: &[bool]| -> Result<usize> {
            let now = meaning(&source(chosen), &self.setting, self.search_path.as_deref(), catalog.access)?;
            let alike = now.bindings.iter().zip(&wanted.bindings).take_while(|(now, then)| now == then).count();
            Ok(if now == *wanted { usize::MAX } else { alike })
        };
        let (mut chosen, all) = (vec![false; edits.len()], vec![true; edits.len()]);
        let mut best = progress(&chosen)?;
        if best < usize::MAX && progress(&all)? == usize::MAX {
            return Ok(Some(source(&all)));
        }
        while best < usize::MAX {
            let before = best;
            for at in 0..edits.len() {
                chosen[at] ^= true;
                match progress(&chosen)? {
                    further if further > best => best = further,
                    _ => chosen[at] ^= true,
                }
            }
            if best == before {
                return Ok(None);
            }
        }
        Ok(Some(source(&chosen)))
    }
}

impl Holder {
    pub fn meaning(&self, catalog: &mut Catalog) -> Result<Option<Meaning>> {
        let Some(Text { source, setting, search_path }) = self.text(catalog)? else { return Ok(None) };
        meaning(&source, &setting, search_path.as_deref(), catalog.access).map(Some)
    }

    pub fn refusal(&self, what: &str) -> crate::Error {
        let hint = "Drop that first, and make it again afterwards.";
        unsupported(format!("{what} that would change what {self} means"), hint).into()
    }

    /// None if it has gone.
    fn text(&self, catalog: &mut Catalog) -> Result<Option<Text>> {
        let text = |source: &String, setting, path: &Option<String>| Text {
            source: source.clone(),
            setting,
            search_path: path.clone(),
        };
        Ok(match self {
            Self::Default { table, at, .. } => catalog.table(table)?.and_then(|table| {
                Some(text(
                    table.columns[*at].default.as_ref()?,
                    Setting::default_of(table.columns[*at].of),
                    &table.search_path,
                ))
            }),
            Self::Check { table, name } => catalog.table(table)?.and_then(|table| {
                let check = table.checks.iter().find(|check| check.name == *name)?;
                Some(text(&check.source, Setting::Row(table.clone()), &table.search_path))
            }),
            Self::Generation { table, at, .. } => catalog.table(table)?.and_then(|table| {
                let source = &table.columns[*at].generation.as_ref()?.source;
                Some(text(
                    source,
                    Setting::Generated(table.clone(), table.columns[*at].of),
                    &Some(IndexForm::SEARCH_PATH.to_owned()),
                ))
            }),
            Self::Index { table, name, at } => catalog.table(table)?.and_then(|table| {
                let source = table.indexes.iter().find(|index| index.name == *name)?.texts().nth(*at)?;
                Some(text(source, Setting::Row(table.clone()), &Some(IndexForm::SEARCH_PATH.to_owned())))
            }),
            Self::Argument(signature, at) => {
                let function = catalog.functions(&signature.name)?.into_iter().find(|it| it.signature() == *signature);
                let argument = function.as_ref().and_then(|it| it.arguments.get(*at));
                argument.and_then(|it| Some(text(it.default.as_ref()?, Setting::default_of(it.of), &None)))
            }
            Self::Trigger { table, name } => catalog.table(table)?.and_then(|table| {
                let trigger = table.triggers().iter().find(|it| it.name == *name)?;
                Some(text(trigger.condition.as_ref()?, Setting::Change(table.clone()), &None))
            }),
            Self::Domain { name, check } => catalog.stored_type(name)?.and_then(|stored| {
                let domain = stored.domain()?;
                Some(match check {
                    Some(check) => text(
                        &domain.checks.iter().find(|it| it.name == *check)?.source,
                        Setting::Domain(domain.of),
                        &None,
                    ),
                    None => text(domain.default.as_ref()?, Setting::default_of(domain.of), &None),
                })
            }),
            Self::View(name) => catalog
                .view(name)?
                .map(|view| text(&view.source, Setting::Query(view.clone().into()), &view.search_path)),
        })
    }

    fn put(&self, source: String, catalog: &mut Catalog) -> Result {
        match self {
            Self::Default { table, at, .. } => catalog.change_table(table, |it| it.columns[*at].default = Some(source)),
            Self::Check { table, name } => catalog.change_table(table, |table| {
                table.checks.iter_mut().filter(|it| it.name == *name).for_each(|it| it.source.clone_from(&source));
            }),
            Self::Generation { table, at, .. } => catalog.change_table(table, |table| {
                table.columns[*at].generation.as_mut().expect("its text was just read").source = source;
            }),
            Self::Index { table, name, at } => catalog.change_table(table, |table| {
                let form = table.indexes.iter_mut().filter(|it| it.name == *name).find_map(|it| it.form.as_mut());
                form.and_then(|it| it.texts_mut().nth(*at)).expect("its text was just read").clone_from(&source);
            }),
            Self::Argument(signature, at) => {
                catalog.change_function(signature, |it| it.arguments[*at].default = Some(source.clone()))
            }
            Self::Trigger { table, name } => catalog.change_table(table, |table| {
                table.change_triggers(|all| {
                    all.iter_mut().filter(|it| it.name == *name).for_each(|it| it.condition = Some(source.clone()))
                })
            }),
            Self::Domain { name, check } => catalog.change_domain(name, |domain| {
                match domain.checks.iter_mut().find(|it| Some(&it.name) == check.as_ref()) {
                    Some(check) => check.source = source,
                    None => domain.default = Some(source),
                }
            }),
            Self::View(name) => {
                let view = catalog.view(name)?.expect("its text was just read");
                Ok(catalog.put_view(crate::catalog::View { source, ..view })?)
            }
        }
    }
}

impl fmt::Display for Holder {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Default { table, column, .. } => {
                write!(formatter, "default value for column {column} of table {table}")
            }
            Self::Check { table, name } => write!(formatter, "constraint {name} on table {table}"),
            Self::Generation { table, column, .. } => write!(formatter, "column {column} of table {table}"),
            Self::Index { name, .. } => write!(formatter, "index {name}"),
            Self::Argument(function, _) => write!(formatter, "function {function}"),
            Self::View(name) => write!(formatter, "view {name}"),
            Self::Trigger { table, name } => write!(formatter, "trigger {name} on table {table}"),
            Self::Domain { name, .. } => write!(formatter, "domain {name}"),
        }
    }
}

/// Whether a check that has been compiled for a column's old type and its new one reads its literals in the same way, and
/// computes in no narrower type. PostgreSQL would keep the casts that it had first put in. It must also call the same functions,
/// since the rows of a column that is only widened are not checked again.
pub fn keeps_conversions(before: &Meaning, after: &Meaning) -> bool {
    let family = |of: tidemark_value::Type| match of {
        _ if of.is_integer() => tidemark_value::Type::Int8,
        _ if super::ownership::is_string(of) => tidemark_value::Type::Text,
        _ => of,
    };
    let conversions = |meaning: &Meaning| {
        let pair = |it: &Binding| {
            if let &Binding::Conversion(from, to) = it { Some((family(from), family(to))) } else { None }
        };
        Vec::from_iter(meaning.bindings.iter().filter_map(pair).filter(|(from, to)| from != to))
    };
    let calls = |meaning: &Meaning| {
        Vec::from_iter(
            meaning.bindings.iter().filter(|it| matches!(it, Binding::Function(_) | Binding::Width(_))).cloned(),
        )
    };
    let mut later = conversions(after).into_iter();
    calls(before) == calls(after) && conversions(before).into_iter().all(|earlier| later.any(|it| it == earlier))
}

/// Those of its generated columns, its triggers and its indexes.
fn row_texts(table: &Table, is_wanted: impl Fn(&str) -> bool) -> Vec<Holder> {
    let holder = |(at, _): (usize, _)| Holder::Generation {
        table: table.name.clone(),
        at,
        column: table.columns[at].name.clone(),
    };
    let mut holders = Vec::from_iter(table.generations().filter(|(_, it)| is_wanted(&it.source)).map(holder));
    let triggers = table.triggers().iter().filter(|it| it.condition.as_deref().is_some_and(&is_wanted));
    holders.extend(triggers.map(|it| Holder::Trigger { table: table.name.clone(), name: it.name.clone() }));
    for index in table.indexes.iter().filter(|index| index.is_in_force()) {
        let wanted = index.texts().enumerate().filter(|(_, source)| is_wanted(source));
        holders.extend(wanted.map(|(at, _)| Holder::Index { table: table.name.clone(), name: index.name.clone(), at }));
    }
    holders
}

/// Each after those that it reads.
fn views(names: &[&str], is_wanted: impl Fn(&str) -> bool, catalog: &mut Catalog) -> Result<Vec<Holder>> {
    let (names, mut views) = (BTreeSet::from_iter(names.iter().copied()), catalog.views()?);
    views.retain(|view| view.uses.iter().any(|name| names.contains(name.as_str())) || is_wanted(&view.source));
    views.sort_by_key(|view| view.uses.len());
    Ok(views.into_iter().map(|view| Holder::View(view.name)).collect())
}

/// The `edits` must be in order.
fn edited<'edit>(source: &str, edits: impl IntoIterator<Item = &'edit Edit>) -> String {
    let (mut text, mut from) = (String::new(), 0);
    for (range, words) in edits {
        text.extend([&source[from..range.start], words]);
        from = range.end;
    }
    text + &source[from..]
}

/// A quick test of whether a text may have one of some names, in any case and in any quotes.
struct Mentions(BTreeSet<String>);

impl Mentions {
    fn of(names: &[&str]) -> Self {
        // A text may have a longer name that is cut to this one, perhaps before a character of four bytes.
        let run = |name: &str| Self::runs(name).max_by_key(String::len).filter(|_| name.len() + 4 <= NAME_BYTES_MAX);
        Self(names.iter().map(|name| run(own_name(name)).unwrap_or_default()).collect())
    }

    fn are_in(&self, source: &str) -> bool {
        // An escape can spell any name.
        self.0.contains("")
            || source.contains('\\')
            || Self::runs(source).any(|run| run == "uescape" || self.0.contains(&run))
    }

    fn runs(text: &str) -> impl Iterator<Item = String> {
        text.split(|letter: char| !letter.is_alphanumeric() && letter != '_').map(str::to_ascii_lowercase)
    }
}
