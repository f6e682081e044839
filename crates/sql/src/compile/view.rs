//! Views and sequences in `FROM`, and the foreign keys of a write.

use std::sync::Arc;

use tidemark_base::Access;
use tidemark_value::Type;

use super::outside::Outside;
use super::scope::Relation;
use super::{Binding, Compiler};
use crate::Column;
use crate::catalog::{Privilege, Table, View, split_name};
use crate::error::{Result, syntax_error, unsupported};
use crate::plan::{Generator, Reference, References, Select, Source, WriteKind};
use crate::role::Requirement;
use crate::syntax::parse_data;
use crate::syntax::tree::{Data, From, Name};

/// As deep as a subquery counts.
const VIEW_LEVELS: usize = 8;

/// The view with the columns, the objects and the widths that its query has now.
pub fn compile_view(view: &View, access: &mut dyn Access) -> Result<View> {
    let mut compiler = Compiler::new(access);
    let (_, columns) = compiler.view_query(view, &Outside::default())?;
    if compiler.unit.writes {
        return Err(unsupported("a view that writes", "Use a function.").into());
    }
    let (uses, mut widths) = (compiler.catalog.objects_read(), Vec::new());
    for name in &uses {
        let of_view = compiler.catalog.view(name)?.map(|view| view.columns.len());
        let width = compiler.catalog.table(name)?.map(|table| table.columns.len()).or(of_view);
        widths.extend(width.map(|width| (name.clone(), width)));
    }
    Ok(View { columns, uses, widths, ..view.clone() })
}

impl Compiler<'_> {
    /// The rows of a view or a sequence, if `name` means one.
    pub fn view_or_sequence(&mut self, name: &Name, from: &From) -> Result<Option<(Source, Relation)>> {
        for candidate in self.catalog.candidates(name) {
            let is_refreshed = self.refreshed_view.take_if(|name| *name == candidate).is_some();
            if !is_refreshed && self.catalog.table(&candidate)?.is_some() {
                break;
            }
            let schema = from.alias.is_none().then(|| split_name(&candidate).0.to_owned());
            if let Some(mut view) = self.catalog.view(&candidate)? {
                self.bind(|| Binding::Relation(view.serial));
                let outside = Outside { takes_keys: self.keys.are_wanted, ..Outside::default() };
                let (mut select, _) = self.unbound(|compiler| compiler.view_query(&view, &outside))?;
                // It may have gained columns since the view that reads it was made. Only its whole row shows those.
                let width =
                    self.view_widths.iter().find(|(name, _)| *name == view.name).map_or(view.columns.len(), |it| it.1);
                let later = view.columns.iter_mut().enumerate().skip(width);
                let later = later.map(|(at, column)| (at, std::mem::take(&mut column.name))).collect();
                select.width = view.columns.len();
                select.hides_rows = super::planner::hides_rows(&select);
                self.outlines.note_view(&select);
                let (source, relation) = self.subquery_source(&name.name, select, view.columns);
                self.view_rows.push((relation.first, later));
                return Ok(Some((source, Relation { schema, ..relation })));
            }
            if let Some(sequence) = self.catalog.sequence(&candidate)? {
                self.bind(|| Binding::Relation(sequence.serial));
                self.unit.reads_sequences = true;
                let reading = Requirement::new(Privilege::Select, "sequence", &sequence.name, &sequence.grants);
                self.unit.requirements.push(reading);
                let generator = Generator::Sequence(Arc::new(sequence));
                let columns = [("last_value", Type::Int8), ("log_cnt", Type::Int8), ("is_called", Type::Bool)];
                let source = Source::Function { generator, arguments: vec![], ordinality: false };
                let columns = columns.map(|(name, of)| Column::new(name, of)).into();
                return Ok(Some((source, Relation { schema, ..self.relation(&name.name, columns) })));
            }
        }
        Ok(None)
    }

    /// Hides the columns that are newer than the view whose query is being compiled.
    pub fn narrow_for_view(&self, table: &mut Arc<Table>) {
        if let Some(&(_, width)) = self.view_widths.iter().find(|(name, _)| *name == table.name) {
            for column in Arc::make_mut(table).columns.iter_mut().skip(width).filter(|column| !column.is_hidden) {
                (column.name, column.is_hidden) = (String::new(), true);
            }
        }
    }

    /// The foreign keys that a write of this `kind` to `table` may bear on.
    pub fn references(&mut self, table: &Arc<Table>, kind: &WriteKind) -> Result<Option<Box<References>>> {
        let assigns = |columns: &[usize]| {
            kind.change()
                .is_some_and(|change| columns.iter().chain(&table.key[..1]).any(|&column| change.may_change(column)))
        };
        let mut references = References::default();
        for key in &table.foreign_keys {
            let may_check_again = !key.is_valid && kind.change().is_some();
            if !(matches!(kind, WriteKind::Insert(_)) || assigns(&key.columns) || may_check_again) {
                continue;
            }
            let parent = self.catalog.named_table(&key.parent)?;
            references.outbound.push(Arc::new(Reference::new(key, table.clone(), parent)?));
        }
        // Only unique columns can be referred to, so most updates need not look at the other tables.
        let is_key_assigned =
            assigns(&table.key) || table.indexes.iter().any(|it| it.is_unique() && assigns(&it.columns));
        for (child, key) in if kind.deletes() || is_key_assigned { self.catalog.references_to(table)? } else { vec![] }
        {
            if kind.deletes() || assigns(&key.parent_columns) {
                let child = self.catalog.named_table(&child)?;
                references.inbound.push(Arc::new(Reference::new(&key, child, table.clone())?));
            }
        }
        for Reference { key, child, parent, .. } in
            references.outbound.iter().chain(&references.inbound).map(|it| &**it)
        {
            for (&column, &parent_column) in key.columns.iter().zip(&key.parent_columns) {
                self.note_conversion(child.columns[column].of, parent.columns[parent_column].of);
            }
        }
        self.count_nodes(16 * (references.outbound.len() + references.inbound.len()))?;
        Ok((!references.outbound.is_empty() || !references.inbound.is_empty()).then(|| Box::new(references)))
    }

    /// A view's query sees none of the names of the statement that reads it.
    pub fn view_query(&mut self, view: &View, outside: &Outside) -> Result<(Select, Vec<Column>)> {
        use std::mem::{replace, take};
        super::spend_on_parsing(&view.source, self.catalog.access)?;
        let Data::Select(query) = parse_data(&view.source)? else {
            return Err(syntax_error("expected a query").into());
        };
        let outer = (take(&mut self.scopes), take(&mut self.variables), take(&mut self.parameters));
        let named = (take(&mut self.named_queries), replace(&mut self.in_named_query, true));
        let widths = replace(&mut self.view_widths, view.widths.clone());
        let earlier_requirements = self.unit.requirements.len();
        let compiled = self.under_search_path(view.search_path.clone(), |compiler| {
            compiler.deeper(VIEW_LEVELS, |compiler| compiler.as_stored(|it| it.query(&query, &[], outside)))
        });
        (self.scopes, self.variables, self.parameters) = outer;
        if compiled.as_ref().is_ok_and(|(select, _)| super::planner::may_hide_by_other_rows(select)) {
            self.unit.guarded.extend(self.unit.requirements[earlier_requirements..].iter().cloned());
        }
        // Whoever may read the view needs no privilege on its tables.
        self.unit.waived.extend(self.unit.requirements.drain(earlier_requirements..));
        self.unit.requirements.push(Requirement::new(Privilege::Select, "view", &view.name, &view.grants));
        ((self.named_queries, self.in_named_query), self.view_widths) = (named, widths);
        compiled
    }

    /// Compiles a stored text under the search path that it was written under.
    pub fn under_search_path<T>(&mut self, setting: Option<String>, compile: impl FnOnce(&mut Self) -> T) -> T {
        let outer = self.catalog.fixed_search_path.replace(setting);
        let was_for_all = std::mem::replace(&mut self.catalog.is_for_all_sessions, true);
        let compiled = compile(self);
        (self.catalog.fixed_search_path, self.catalog.is_for_all_sessions) = (outer, was_for_all);
        compiled
    }
}
