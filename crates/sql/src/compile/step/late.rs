//! The bodies that have `EXECUTE` or DDL in them.
//!
//! A step of such a body may name a table that an earlier step has made, or a field of a row that only the run has given a shape.
//! So each is compiled when it is reached, as PostgreSQL does with all. It sees the variables of the steps around it, and its own
//! slots follow theirs. Nothing can be known of such a body beforehand, so it is taken to do all that it may.

use std::sync::Arc;

use parking_lot::Mutex;
use tidemark_base::Access;
use tidemark_value::{Modifier, Shape, Type, Value};

use super::{Body, Enclosing, Returns};
use crate::compile::variable::{Kind, Place, Variable};
use crate::compile::{Compiled, Compiler};
use crate::error::Result;
use crate::plan::{Action, Chance, Dynamic, Expr, Head, Plan, RowsAllowed, Slot, Step, Taking};
use crate::syntax::procedure_tree::{self as tree, Command};
use crate::syntax::tree::Name;

/// A step that has yet to be compiled.
pub struct Late {
    written: tree::Step,
    around: Arc<Surroundings>,
    /// The last plan for it, with the shapes that the records had.
    pub compiled: Mutex<Option<(Vec<Shape>, Arc<Plan>)>>,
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
            variable.kind = Kind::Row(whole.clone(), whole.fields(shape));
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
            is_late: true,
        };
        let mut steps = Vec::new();
        body.step(&self.written, &mut steps)?;
        Ok(Compiled { action: Action::Do(steps), description: Default::default(), unit: compiler.finish("") })
    }
}

fn loose_record(variable: &Variable) -> Option<&Place> {
    let (Kind::Scalar(whole) | Kind::Row(whole, _)) = &variable.kind else { return None };
    (whole.column.of == Type::record()).then_some(whole)
}

impl Compiler<'_> {
    /// For a body whose steps are compiled late.
    pub(super) fn may_do_anything(&mut self) -> Result {
        let unit = &mut self.unit;
        unit.is_dynamic = true;
        (unit.draws, unit.reads_sequences, unit.reads_feed_or_draw, unit.calls_advisory_locks) =
            (true, true, true, true);
        (unit.reads_clock, unit.reads_settings, unit.looks_up_names, unit.reads_system_tables) =
            (true, true, true, true);
        unit.chances.insert(Chance { query: None, reads_tables: true, is_by_local_state: true, outer: vec![] });
        self.volatile_calls += 1;
        Ok(())
    }
}

impl Body<'_, '_> {
    pub(super) fn late_steps(&mut self, written: &[tree::Step]) -> Result<Vec<Step>> {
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
        });
        let late =
            |step: &tree::Step| Late { written: step.clone(), around: around.clone(), compiled: Mutex::default() };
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
        let mut copy = |it: &Place| self.compiler.place("", it.column.of, Modifier::None);
        let places = Vec::from_iter(self.results.iter().map(&mut copy));
        dynamic.taking = match &places[..] {
            [whole] if whole.column.of == Type::record() => Taking::Whole(whole.slot),
            [whole] if let Some(shape) = whole.column.of.shape() => self.taking(&whole.fields(shape), true)?,
            all => self.taking(all, true)?,
        };
        let body = vec![Step::Emit(places.iter().map(|place| place.slot).collect())];
        Ok(Step::Loop { label: self.enclosing.len(), head: Box::new(Head::Executed(dynamic, self.found)), body })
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
        Ok(Dynamic { text, arguments, types, taking, row_count: self.row_count })
    }

    fn taking(&mut self, places: &[Place], is_exact: bool) -> Result<Taking> {
        let target = |place: &Place| Ok((self.compiler.target(place, place.column.of)?, place.column.of));
        Ok(Taking::Columns { targets: places.iter().map(target).collect::<Result<_>>()?, is_exact })
    }
}
