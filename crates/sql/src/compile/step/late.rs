//! The bodies that have `EXECUTE` or DDL in them, and under a `DO` those that call such a body.
//!
//! A step of such a body may name a table that an earlier step has made, or a field of a row that only the run has given a shape.
//! So each is compiled when it is reached, as PostgreSQL does with all. It sees the variables of the steps around it, and its own
//! slots follow theirs. Nothing can be known of such a body beforehand, so it is taken to do all that it may.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use tidemark_base::Access;
use tidemark_value::{Shape, Type, Value};

use super::{Body, Enclosing, Returns};
use crate::Description;
use crate::compile::trigger::transition_name;
use crate::compile::variable::{Kind, Place, Variable};
use crate::compile::{Compiled, Compiler};
use crate::error::{Error, Result};
use crate::plan::{Action, Chance, Dynamic, Expr, Fetching, Head, RowsAllowed, Slot, Step, Taker, Taking};
use crate::syntax::procedure_tree::{self as tree, Command};
use crate::syntax::tree::Name;

/// Only tells steps apart in the cache of their plans.
static NEXT_ID: AtomicU64 = AtomicU64::new(0);

/// A step that has yet to be compiled.
pub struct Late {
    pub id: u64,
    written: Arc<tree::Step>,
    around: Arc<Surroundings>,
}

/// The variables that the text of an `EXECUTE` can name. Its plan runs in a copy of the function's frame.
pub struct Visible {
    variables: Vec<Variable>,
    /// The function's, if the text is a part of its body. Otherwise the variables are a trigger's transition tables.
    parameters: Option<Vec<(Slot, Type)>>,
    columns_win: bool,
}

impl Visible {
    /// If not, the text has the plan that it would have as a client's statement.
    pub fn may_be_in(&self, text: &str) -> bool {
        let text = text.to_lowercase();
        let is_named = |it: &Variable| transition_name(it).is_some_and(|name| text.contains(&name.to_lowercase()));
        self.parameters.is_some() || self.variables.iter().any(is_named)
    }

    /// The parameters of `USING` follow a frame of `frame_slots`.
    pub fn compile(&self, text: &str, types: &[Type], frame_slots: usize, access: &mut dyn Access) -> Result<Compiled> {
        let mut compiler = Compiler::new(access);
        compiler.count_nodes(self.variables.len())?;
        (compiler.unit.frame_slots, compiler.columns_win) = (frame_slots, self.columns_win);
        compiler.variables.clone_from(&self.variables);
        let mut compiled = crate::compile::whole_statement(compiler, text, types, self.parameters.as_deref())?;
        if self.parameters.is_some() {
            compiled.description.parameters.clear();
        }
        Ok(compiled)
    }
}

struct Surroundings {
    variables: Vec<Variable>,
    parameters: Vec<(Slot, Type)>,
    columns_win: bool,
    returns: Returns,
    returns_set: bool,
    results: Vec<Place>,
    enclosing: Vec<Enclosing>,
    found: Slot,
    row_count: Slot,
    caught: Option<Slot>,
    /// What the whole body takes in memory, since a plan with late steps in it keeps a part of that.
    body_bytes: usize,
}

impl Late {
    /// Those of the variables of type `record`, in a `frame`. One that has no row has no fields.
    pub fn shapes(&self, frame: &[Value]) -> Vec<Shape> {
        let shape =
            |slot: Slot| if let Value::Record(record) = &frame[slot] { record.shape.clone() } else { Shape::default() };
        self.around.variables.iter().filter_map(loose_record).map(|whole| shape(whole.slot)).collect()
    }

    /// As an [`Action::Do`] that goes on in a frame of `frame_slots`.
    pub fn compile(&self, shapes: &[Shape], frame_slots: usize, access: &mut dyn Access) -> Result<Compiled> {
        let (around, mut compiler) = (&*self.around, Compiler::new(access));
        compiler.count_nodes(around.variables.len())?;
        (compiler.unit.frame_slots, compiler.columns_win) = (frame_slots, around.columns_win);
        (compiler.variables, compiler.parameters) = (around.variables.clone(), around.parameters.clone());
        for (variable, shape) in compiler.variables.iter_mut().filter(|it| loose_record(it).is_some()).zip(shapes) {
            let whole = loose_record(variable).expect("it was picked for that").clone();
            let mut fields = whole.fields(shape);
            // So that the plan depends on these types, whose labels and fields may change.
            for Place { column, .. } in &mut fields {
                compiler.catalog.complete_both(&mut column.of, &mut column.modifier)?;
            }
            variable.kind = Kind::Row(whole, fields);
        }
        let Surroundings { returns, returns_set, found, row_count, caught, .. } = *around;
        let (results, enclosing) = (&around.results[..], around.enclosing.clone());
        let mut body = Body {
            compiler: &mut compiler,
            returns,
            returns_set,
            results,
            enclosing,
            found,
            row_count,
            caught,
            late: Some(around.body_bytes),
        };
        let mut steps = Vec::new();
        // It is a plan all the same, so that what its names have found is judged before a handler sees the error.
        if let Err(error) = Error::apart(body.step(&self.written, &mut steps))? {
            steps = vec![Step::Fail(error)];
        }
        let has_steps = matches!(*self.written, tree::Step::Block(_) | tree::Step::If { .. } | tree::Step::Loop { .. });
        compiler.unit.bytes += if has_steps { around.body_bytes } else { 0 };
        let description = Description {
            tables: std::mem::take(&mut compiler.table_names),
            opened_tables: std::mem::take(&mut compiler.opened_tables),
            ..Description::default()
        };
        Ok(Compiled { action: Action::Do(steps), description, unit: compiler.finish("") })
    }
}

fn loose_record(variable: &Variable) -> Option<&Place> {
    let (Kind::Scalar(whole) | Kind::Row(whole, _)) = &variable.kind else { return None };
    (whole.column.of == Type::record()).then_some(whole)
}

impl Compiler<'_> {
    /// For a body whose steps are compiled late.
    pub(super) fn may_do_anything(&mut self) {
        let unit = &mut self.unit;
        unit.is_dynamic = true;
        (unit.draws, unit.reads_sequences, unit.reads_feed_or_draw, unit.calls_advisory_locks) =
            (true, true, true, true);
        (unit.reads_clock, unit.reads_settings, unit.looks_up_names, unit.reads_system_tables) =
            (true, true, true, true);
        unit.chances.insert(Chance { query: None, reads_tables: true, is_by_local_state: true, outer: vec![] });
        self.volatile_calls += 1;
    }
}

impl Body<'_, '_> {
    pub(super) fn late_steps(&mut self, written: &[Arc<tree::Step>], body_bytes: usize) -> Result<Vec<Step>> {
        self.compiler.count_nodes(8 * written.len() + self.compiler.variables.len())?;
        let around = Arc::new(Surroundings {
            variables: self.compiler.variables.clone(),
            parameters: self.compiler.parameters.clone(),
            columns_win: self.compiler.columns_win,
            returns: self.returns,
            returns_set: self.returns_set,
            results: self.results.to_vec(),
            enclosing: self.enclosing.clone(),
            found: self.found,
            row_count: self.row_count,
            caught: self.caught,
            body_bytes,
        });
        let late = |step: &Arc<tree::Step>| Late {
            id: NEXT_ID.fetch_add(1, Ordering::Relaxed),
            written: step.clone(),
            around: around.clone(),
        };
        Ok(written.iter().map(|step| Step::Late(Box::new(late(step)))).collect())
    }

    pub(super) fn execute(&mut self, command: &Command, into: Option<&tree::Destination>) -> Result<Step> {
        let dynamic = self.dynamic(command, into.map_or(&[], |into| &into.targets))?;
        let allowed = if into.is_some_and(|into| into.strict) { RowsAllowed::ExactlyOne } else { RowsAllowed::Any };
        Ok(Step::Execute(Box::new(dynamic), allowed))
    }

    /// `RETURN QUERY EXECUTE`.
    pub(super) fn return_executed(&mut self, command: &Command) -> Result<Step> {
        let mut dynamic = self.dynamic(command, &[])?;
        let mut copy = |it: &Place| self.compiler.place("", it.column.of, it.column.modifier);
        let places = Vec::from_iter(self.results.iter().map(&mut copy));
        dynamic.taking = match &places[..] {
            [whole] if whole.column.of == Type::record() => Taking::Whole(whole.slot),
            [whole] if let Some(shape) = whole.column.of.shape() => self.taking(&whole.fields(shape), true)?,
            all => self.taking(all, true)?,
        };
        let body = vec![Step::Emit(places.iter().map(|place| place.slot).collect())];
        Ok(Step::Loop {
            label: self.enclosing.len(),
            head: Box::new(Head::Executed(dynamic, self.found, Fetching::AsMade)),
            body,
        })
    }

    pub(super) fn dynamic(&mut self, command: &Command, targets: &[Name]) -> Result<Dynamic> {
        self.require_variables(targets)?;
        let text = self.value(&command.text, Type::Text)?;
        let arguments = command.arguments.iter().map(|it| self.settled(it)).collect::<Result<Vec<_>>>()?;
        let (arguments, types): (Vec<Expr>, _) = arguments.into_iter().map(|it| (it.expr, it.of)).unzip();
        let taking = match targets {
            [only]
                if let whole = self.compiler.assignable(only)?
                    && whole.column.of == Type::record() =>
            {
                Taking::Whole(whole.slot)
            }
            _ => {
                let (places, _) = self.compiler.row_places(targets, &[])?;
                self.taking(&places, false)?
            }
        };
        let Compiler { variables, parameters, columns_win, .. } = &*self.compiler;
        let is_visible = |it: &&Variable| command.sees_variables || transition_name(it).is_some();
        let variables = Vec::from_iter(variables.iter().filter(is_visible).cloned());
        let parameters = command.sees_variables.then(|| parameters.clone());
        let visible =
            (!variables.is_empty()).then(|| Box::new(Visible { variables, parameters, columns_win: *columns_win }));
        Ok(Dynamic { text, arguments, types, visible, taking, row_count: self.row_count })
    }

    fn taking(&mut self, places: &[Place], is_exact: bool) -> Result<Taking> {
        let target = |place: &Place| {
            let [target, mut unchecked] =
                [self.compiler.target(place, place.column.of)?, self.compiler.target(place, place.column.of)?];
            unchecked.check = None;
            Ok(Taker {
                of: place.column.of,
                target,
                of_same_domain: is_exact.then_some((place.column.modifier, unchecked)),
            })
        };
        Ok(Taking::Columns { targets: places.iter().map(target).collect::<Result<_>>()?, is_exact })
    }
}
