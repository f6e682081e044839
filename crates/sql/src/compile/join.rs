//! The names in a `FROM` of several sources, and the conditions that join them.
//!
//! Inner joins become one flat list of sources, whose order the planner is free to choose. The nullable side of an
//! outer join is one member of that list, even if it is itself a join.

use std::ops::Range;

use tidemark_base::TableId;
use tidemark_value::{CastContext, Modifier, common_type};

use super::implication::is_never_true;
use super::scope::{Relation, Scope, locate};
use super::{Binding, Compiler, Typed};
use crate::Column;
use crate::error::{Checked, Result, fail, sqlstate, too_complex, unsupported};
use crate::plan::{Chance, Comparison, Expr, Generator, Joined, Part, Slot, Source, Sources};
use crate::syntax::tree::{self, Join, JoinKind, Locking, Matching};

/// The most sources in one `FROM`. The planner keeps sets of them in a word.
pub const SOURCES_MAX: usize = 48;

/// The names that a part of `FROM` has brought.
#[derive(Default)]
struct Names {
    relations: Vec<Relation>,
    merged: Vec<Slot>,
    listed: Vec<Slot>,
    locked: Vec<(Slot, TableId)>,
    /// Whether its conditions alone show that the part has no rows.
    has_no_rows: bool,
}

/// Where in `FROM` a part stands.
#[derive(Clone, Copy)]
struct Place<'place> {
    /// The parts before it, which it may use if it is lateral.
    earlier: &'place [&'place Names],
    locking: Option<&'place Locking>,
    is_nullable: bool,
}

/// A part of `FROM`, compiled.
struct Side {
    sources: Sources,
    names: Names,
    /// All the slots that were allocated for it, and the columns that it reads.
    slots: Range<Slot>,
    references: Range<usize>,
}

/// The columns of `USING` that are equal to neither of their pair, and how each is computed.
type Computed = Vec<(Expr, Column)>;

impl Compiler<'_> {
    /// Compiles `FROM`, and makes its names those of the innermost scope.
    pub fn sources(&mut self, written: Option<&tree::From>, locking: Option<&Locking>) -> Result<Sources> {
        let place = Place { earlier: &[], locking, is_nullable: false };
        let side = written.map(|written| self.side(written, place)).transpose()?;
        let (sources, Names { relations, merged, listed, locked, .. }) =
            side.map(|side| (side.sources, side.names)).unwrap_or_default();
        let is_missing = |name: &&String| relations.iter().all(|relation| relation.name != **name);
        if let Some(name) = locking.iter().flat_map(|locking| &locking.tables).find(is_missing) {
            let message = format!("relation \"{name}\" in FOR UPDATE clause not found in FROM clause");
            return Err(fail(sqlstate::UNDEFINED_TABLE, message).into());
        }
        *self.scope() = Scope { merged, listed, locked, ..Scope::new(relations, "WHERE") };
        Ok(sources)
    }

    fn side(&mut self, written: &tree::From, place: Place) -> Result<Side> {
        let (first_slot, first_reference) = (self.allocate(0), self.references.len());
        let (sources, names) = match &written.source {
            tree::Source::Join(join) => self.deeper(1, |compiler| compiler.join(join, place))?,
            _ => self.single(written, place)?,
        };
        let (slots, references) = (first_slot..self.allocate(0), first_reference..self.references.len());
        Ok(Side { sources, names, slots, references })
    }

    fn single(&mut self, written: &tree::From, place: Place) -> Result<(Sources, Names)> {
        *self.scope() = Names::scope(if written.lateral { place.earlier } else { &[] }, "FROM");
        let (first_slot, first_reference) = (self.allocate(0), self.references.len());
        let (calls, first_table) = ((self.volatile_calls, self.uses.calls), self.tables_read.len());
        let first_node = self.nodes;
        let (source, relation) = self.from(written)?;
        self.unit.reads_node |= matches!(&source, Source::Function { generator, .. } if !generator.is_pure());
        let writes =
            matches!(source, Source::Function { generator: Generator::BuildIndex | Generator::MendIndexes(_), .. });
        let nodes = (calls.0 == self.volatile_calls && !writes).then_some(self.nodes - first_node);
        let leaf =
            self.outlines.leaf(&source, relation.slots(), first_slot, &self.references[first_reference..], nodes);
        let presence = (place.is_nullable && relation.table.is_none()).then(|| self.allocate(1));
        self.nullable_rows.extend(place.is_nullable.then_some((relation.first, presence)));
        let is_always_the_same = calls == (self.volatile_calls, self.uses.calls)
            && self.references[first_reference..].iter().all(|&slot| slot >= first_slot);
        let is_made_up = matches!(source, Source::Function { .. } | Source::Values(_));
        if is_made_up && self.volatile_calls > calls.0 && self.references.len() == first_reference {
            self.unit.chances.insert(Chance {
                query: None,
                reads_tables: false,
                is_by_local_state: false,
                outer: vec![],
            });
        }
        let may_run_again = self.scopes.len() > 1 || self.in_named_query;
        let may_be_kept = is_always_the_same && may_run_again && is_worth_keeping(&source);
        if place.is_nullable && matches!(source, Source::Working(_)) {
            let message = "recursive reference to a query must not appear within an outer join";
            return Err(fail(sqlstate::INVALID_RECURSION, message).into());
        }
        let names_it = |locking: &&Locking| locking.tables.is_empty() || locking.tables.contains(&relation.name);
        let locking = place.locking.filter(names_it);
        if locking.is_some() && place.is_nullable && !matches!(source, Source::Function { .. }) {
            let hint = "Write FOR UPDATE OF the other tables.";
            return Err(unsupported("FOR UPDATE on the nullable side of an outer join", hint).into());
        }
        let locked = locking.map_or_else(Vec::new, |_| self.tables_read[first_table..].to_vec());
        locking.inspect(|locking| self.keys.note_claimed(locking, &relation.name, &locked));
        let reads = if place.earlier.is_empty() { vec![] } else { self.references[first_reference..].to_vec() };
        let joined = Joined {
            may_be_kept,
            is_repeatable: nodes.is_some(),
            presence,
            leaf: Some(self.outlines.keep(leaf)),
            for_update: locking.is_some(),
            ..Joined::new(Part::Source(source), relation.slots(), reads)
        };
        let names =
            Names { listed: relation.visible().collect(), relations: vec![relation], locked, ..Names::default() };
        Ok((Sources::of(joined), names))
    }

    fn join(&mut self, Join { kind, left, right, matching }: &Join, place: Place) -> Result<(Sources, Names)> {
        let nullable_in = |one_sided| place.is_nullable || [one_sided, JoinKind::Full].contains(kind);
        let first_opened = self.opened_tables.len();
        let mut left = self.side(left, Place { is_nullable: nullable_in(JoinKind::Right), ..place })?;
        let left_opened = first_opened..self.opened_tables.len();
        let earlier: Vec<_> = place.earlier.iter().copied().chain([&left.names]).collect();
        let mut right =
            self.side(right, Place { earlier: &earlier, is_nullable: nullable_in(JoinKind::Left), ..place })?;
        let reads_left = || self.references[right.references.clone()].iter().any(|slot| left.slots.contains(slot));
        if matches!(kind, JoinKind::Right | JoinKind::Full) && reads_left() {
            let message = "the combining JOIN type must be INNER or LEFT for a LATERAL reference";
            return Err(fail(sqlstate::INVALID_COLUMN_REFERENCE, message).into());
        }
        let (left_columns, are_empty) = (left.names.listed.len(), [&left, &right].map(|side| side.names.has_no_rows));
        let mut names = std::mem::take(&mut left.names).beside(std::mem::take(&mut right.names))?;
        self.count_nodes(names.listed.len() / 16)?;
        let (on, computed) = self.matching(matching, *kind, left_columns, &mut names)?;
        names.has_no_rows = self.leave_unopened(*kind, on.as_ref(), are_empty, left_opened);

        let mut sources = match kind {
            JoinKind::Inner => left.sources.beside(right.sources, on),
            JoinKind::Left => left.sources.beside(nullable(right, on), None),
            JoinKind::Right => right.sources.beside(nullable(left, on), None),
            JoinKind::Full => {
                let slots = left.slots.start..right.slots.end;
                let sides = [left, right].map(|side| (side.sources, side.slots));
                Sources::of(Joined::new(Part::Full(Box::new(sides), on), slots, vec![]))
            }
        };
        if !computed.is_empty() {
            sources = sources.beside(Sources::of(self.computed_columns(computed, &mut names)), None);
        }
        if sources.count() > SOURCES_MAX {
            return Err(too_complex().into());
        }
        Ok((sources, names))
    }

    /// PostgreSQL does not open the tables of a side that no row can come from. Returns whether the whole join has no rows.
    fn leave_unopened(&mut self, kind: JoinKind, on: Option<&Expr>, are_empty: [bool; 2], left: Range<usize>) -> bool {
        let never_matches = are_empty.contains(&true) || on.is_some_and(is_never_true);
        let keeps =
            |one_sided, is_empty: bool| !never_matches || !is_empty && [one_sided, JoinKind::Full].contains(&kind);
        let (keeps_left, keeps_right) = (keeps(JoinKind::Left, are_empty[0]), keeps(JoinKind::Right, are_empty[1]));
        if !keeps_right {
            self.opened_tables.truncate(left.end);
        }
        if !keeps_left {
            self.opened_tables.drain(left);
        }
        !keeps_left && !keeps_right
    }

    /// The first `left_columns` of the listed `names` are those of the left side.
    fn matching(
        &mut self,
        written: &Matching,
        kind: JoinKind,
        left_columns: usize,
        names: &mut Names,
    ) -> Result<(Option<Expr>, Computed)> {
        let (left, right) = names.listed.split_at(left_columns);
        let columns = match written {
            Matching::All => return Ok((None, vec![])),
            Matching::On(condition) => {
                *self.scope() = Names::scope(&[names], "JOIN conditions");
                return Ok((self.condition(Some(condition), "JOIN/ON")?, vec![]));
            }
            Matching::Using(columns) => columns.clone(),
            Matching::Natural => {
                self.count_nodes(left.len() * right.len() / 16)?;
                let is_shared = |name: &&str| right.iter().any(|&slot| names.of(slot).name == *name);
                left.iter().map(|&slot| &*names.of(slot).name).filter(is_shared).map(String::from).collect()
            }
        };
        let mut pairs = Vec::new();
        for (index, name) in columns.iter().enumerate() {
            self.count_nodes(3 + names.listed.len() / 16)?;
            pairs.push([names.only(name, left, "left")?, names.only(name, right, "right")?]);
            if columns[..index].contains(name) {
                let message = format!("column name \"{name}\" appears more than once in USING clause");
                return Err(fail(sqlstate::DUPLICATE_COLUMN, message).into());
            }
        }
        self.using(&pairs, kind, names)
    }

    /// One column stands for each pair, and is listed first. Where it can be, it is one of the two, so that a condition
    /// on it narrows that table's scan. If any cannot, all are computed, and the caller lists them.
    fn using(&mut self, pairs: &[[Slot; 2]], kind: JoinKind, names: &mut Names) -> Result<(Option<Expr>, Computed)> {
        let never_null: &[usize] = match kind {
            JoinKind::Inner => &[0, 1],
            JoinKind::Left => &[0],
            JoinKind::Right => &[1],
            JoinKind::Full => &[],
        };
        let (mut terms, mut kept, mut computed) = (Vec::new(), Vec::new(), Vec::new());
        for pair in pairs {
            let value = |side: usize| Typed::new(Expr::Slot(pair[side]), names.of(pair[side]).of);
            let common = common_type("JOIN/USING", &[value(0).of, value(1).of])?;
            terms.push(Expr::Compare(Comparison::Equal, self.comparable(value(0), value(1))?.0));
            pair.iter().for_each(|&slot| self.refer_to(slot));
            for (relation, index, column) in pair.map(|slot| locate(&names.relations, slot)) {
                self.bind(|| Binding::Place(relation));
                self.bind(|| names.relations[relation].stored(index).unwrap_or(Binding::Place(index)));
                self.bind(|| Binding::Result(column.of, Modifier::None));
            }
            kept.extend(never_null.iter().find(|&&side| value(side).of == common).map(|&side| pair[side]));
            let sides = never_null.get(..1).unwrap_or(&[0, 1]).iter();
            let sides = sides.map(|&side| self.convert(value(side), common, CastContext::Implicit));
            computed
                .push((Expr::Coalesce(sides.collect::<Result<_>>()?), Column::new(&names.of(pair[0]).name, common)));
        }
        if kept.len() == pairs.len() {
            computed.clear()
        } else {
            kept.clear()
        }
        names.merged.extend(pairs.as_flattened().iter().filter(|slot| !kept.contains(slot)));
        names.listed.retain(|slot| !pairs.as_flattened().contains(slot));
        names.listed.splice(0..0, kept);
        Ok((Some(Expr::And(terms)), computed))
    }

    /// A lateral source of one row, which has no name of its own.
    fn computed_columns(&mut self, computed: Computed, names: &mut Names) -> Joined {
        let (exprs, columns): (Vec<_>, Vec<_>) = computed.into_iter().unzip();
        let mut reads = std::collections::BTreeSet::new();
        let relation = self.relation("", columns);
        for (expr, slot) in exprs.iter().zip(relation.slots()) {
            let mut sides = std::collections::BTreeSet::new();
            expr.add_slots_read(&mut sides);
            self.merged_columns.push((slot, sides.iter().copied().collect()));
            reads.append(&mut sides);
        }
        self.references.extend(&reads);
        let leaf = self.outlines.merged(&exprs, relation.slots());
        let leaf = Some(self.outlines.keep(leaf));
        let (source, reads) = (Source::Values(vec![exprs]), Vec::from_iter(reads));
        let joined = Joined { leaf, ..Joined::new(Part::Source(source), relation.slots(), reads) };
        names.listed.splice(0..0, relation.slots());
        names.relations.push(relation);
        joined
    }
}

/// A function's arguments could ask for more rows than any query would read.
fn is_worth_keeping(source: &Source) -> bool {
    match source {
        Source::Function { arguments, .. } => arguments.is_empty(),
        source => matches!(
            source,
            Source::Table(_) | Source::Select(_) | Source::Combination(_) | Source::Stored(_) | Source::Values(_)
        ),
    }
}

/// The nullable side of a left or right join, as one source with its own condition.
fn nullable(Side { mut sources, slots, .. }: Side, on: Option<Expr>) -> Sources {
    let joined = match sources.take_only() {
        Some(only) => only,
        None => Joined::new(Part::Group(sources), slots, vec![]),
    };
    Sources::of(Joined { optional: true, on, ..joined })
}

impl Names {
    fn beside(mut self, other: Self) -> Checked<Self> {
        for relation in other.relations {
            let is_apart = |earlier: &Relation| {
                earlier.schema.as_ref().zip(relation.schema.as_ref()).is_some_and(|(one, other)| one != other)
            };
            let clashes = |earlier: &Relation| earlier.name == relation.name && !is_apart(earlier);
            if !relation.name.is_empty() && self.relations.iter().any(clashes) {
                let message = format!("table name \"{}\" specified more than once", relation.name);
                return Err(fail(sqlstate::DUPLICATE_ALIAS, message));
            }
            self.relations.push(relation);
        }
        self.merged.extend(other.merged);
        self.listed.extend(other.listed);
        self.locked.extend(other.locked);
        Ok(self)
    }

    fn scope(all: &[&Self], clause: &'static str) -> Scope {
        let relations = all.iter().flat_map(|names| &names.relations).cloned().collect();
        Scope { merged: all.iter().flat_map(|names| &names.merged).copied().collect(), ..Scope::new(relations, clause) }
    }

    fn of(&self, slot: Slot) -> &Column {
        locate(&self.relations, slot).2
    }

    fn only(&self, name: &str, among: &[Slot], side: &str) -> Checked<Slot> {
        let mut found = among.iter().filter(|&&slot| self.of(slot).name == name);
        match (found.next(), found.next()) {
            (Some(&slot), None) => Ok(slot),
            (None, _) => Err(fail(
                sqlstate::UNDEFINED_COLUMN,
                format!("column \"{name}\" specified in USING clause does not exist in {side} table"),
            )),
            _ => Err(fail(
                sqlstate::AMBIGUOUS_COLUMN,
                format!("common column name \"{name}\" appears more than once in {side} table"),
            )),
        }
    }
}
