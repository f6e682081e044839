//! Compiles the triggers of a write, and what their functions see.
//!
//! A trigger's function is compiled for each table that it is on, as one that takes `NEW`, `OLD` and the `TG_` variables as
//! arguments. It is linked into the writer's plan like any other, so its reads and writes are that statement's own.

use std::sync::Arc;

use tidemark_base::Access;
use tidemark_value::{Modifier, Type, Value};

use super::step::plain_target;
use super::variable::{Kind, Place};
use super::{Binding, Compiled, Compiler};
use crate::catalog::{Event, Table, Trigger, split_name};
use crate::error::{Result, fail, sqlstate, unsupported};
use crate::plan::{Action, Attachment, Callee, Expr, Firing, Literals, Slot, Step, TRIGGER_ROWS, Triggers, WriteKind};
use crate::syntax::tree::{self, Name};
use crate::syntax::{Word, parse_expression, words};

/// Before the name of a transition table, as that of the variable that has its rows. No identifier has this character.
const TRANSITION: char = '\0';

/// Fails unless the `WHEN` of `trigger` is fit for it.
pub fn check_condition(table: &Arc<Table>, trigger: &Trigger, access: &mut dyn Access) -> Result<Literals> {
    let mut compiler = Compiler { bindings: Some(vec![]), ..Compiler::new(access) };
    let new_row = compiler.allocate(2);
    let source = trigger.condition.as_deref().unwrap_or("true");
    compiler.under_search_path(None, |it| it.trigger_condition(table, source, new_row))?;
    // By the names as they are written, since constants may have ruled some out.
    let named =
        |row| compiler.conditioned_names.iter().filter(move |it| it.qualifier.as_ref().unwrap_or(&it.name) == row);
    let is_computed = |name: &Name| {
        table.generations().any(|(at, _)| name.qualifier.is_none() || table.columns[at].name == name.name)
    };
    let problem = match (named("old").next().is_some(), named("new").next().is_some()) {
        (true, _) | (_, true) if !trigger.is_for_each_row => {
            "statement trigger's WHEN condition cannot reference column values"
        }
        (true, _) if trigger.events.contains(&Event::Insert) => {
            "INSERT trigger's WHEN condition cannot reference OLD values"
        }
        (_, true) if trigger.events.contains(&Event::Delete) => {
            "DELETE trigger's WHEN condition cannot reference NEW values"
        }
        (_, true) if trigger.is_before && named("new").any(is_computed) => {
            "BEFORE trigger's WHEN condition cannot reference NEW generated columns"
        }
        _ => return Ok(compiler.unit.literals),
    };
    Err(fail(sqlstate::INVALID_OBJECT_DEFINITION, problem).into())
}

/// The calls that a `TRUNCATE` of `table` makes, before or after it.
pub fn compile_truncation(table: &Arc<Table>, is_before: bool, access: &mut dyn Access) -> Result<Compiled> {
    let mut compiler = Compiler::new(access);
    let (unused, mut steps) = (compiler.allocate(2), Vec::new());
    for trigger in table
        .triggers()
        .iter()
        .filter(|it| it.is_enabled && it.is_before == is_before && it.events.contains(&Event::Truncate))
    {
        let Firing { condition, callee, facts, .. } = compiler.firing(table, trigger, Event::Truncate, unused)?;
        let function = Arc::new(crate::catalog::Signature { name: trigger.function.clone(), inputs: vec![] });
        let arguments = vec![Value::Null; TRIGGER_ROWS].into_iter().chain(facts).map(Expr::Constant).collect();
        let call = Step::Assign(
            plain_target(unused),
            Expr::Call { callee: callee as u32, function, volatile: true, arguments },
        );
        steps.push(Step::If {
            arms: vec![(condition.unwrap_or(Expr::Constant(true.into())), vec![call])],
            otherwise: vec![],
        });
    }
    Ok(Compiled { action: Action::Do(steps), description: Default::default(), unit: compiler.finish("") })
}

/// The callee of a trigger, but for its search path.
pub fn trigger_callee(table: &Table, trigger: &Trigger, overload: usize) -> Callee {
    let attachment = Attachment {
        table: table.name.clone(),
        old_table: trigger.old_table.clone(),
        new_table: trigger.new_table.clone(),
    };
    Callee {
        name: trigger.function.clone(),
        overload,
        inherited_path: None,
        attachment: Some(Arc::new(attachment)),
        is_late: false,
    }
}

impl Compiler<'_> {
    /// Those that a write of this `kind` fires. `UPDATE OF` also goes by the columns that its statement assigns `elsewhere`.
    pub fn triggers(
        &mut self,
        table: &Arc<Table>,
        kind: &WriteKind,
        elsewhere: &[usize],
    ) -> Result<Option<Box<Triggers>>> {
        let is_brought_about = |trigger: &Trigger, event: Event| match event {
            Event::Insert => matches!(kind, WriteKind::Insert(_)),
            Event::Delete => kind.deletes(),
            Event::Update => kind.change().is_some_and(|change| {
                let is_assigned =
                    |&at: &usize| elsewhere.contains(&at) || change.assignments.iter().any(|(column, _)| *column == at);
                trigger.columns.is_empty() || trigger.columns.iter().any(is_assigned)
            }),
            Event::Truncate => false,
        };
        let enabled = table.triggers().iter().filter(|trigger| trigger.is_enabled);
        let pairs = enabled.flat_map(|trigger| trigger.events.iter().map(move |&event| (trigger, event)));
        let pairs = Vec::from_iter(pairs.filter(|&(trigger, event)| is_brought_about(trigger, event)));
        if pairs.is_empty() {
            return Ok(None);
        }
        let new_row = self.allocate(2);
        let firings =
            pairs.into_iter().map(|(trigger, event)| self.firing(table, trigger, event, new_row).map(Arc::new));
        let firings = firings.collect::<Result<_>>()?;
        let shape = table.row_type()?.shape().cloned().unwrap_or_default();
        Ok(Some(Box::new(Triggers {
            firings,
            shape,
            columns: table.visible_columns().map(|(at, _)| at).collect(),
            new_row,
        })))
    }

    fn firing(&mut self, table: &Arc<Table>, trigger: &Trigger, event: Event, new_row: Slot) -> Result<Firing> {
        let functions = self.catalog.functions(&trigger.function)?;
        let overload =
            functions.iter().position(|it| it.inputs().next().is_none()).ok_or_else(crate::catalog::unreadable)?;
        let callee = self.link_to(trigger_callee(table, trigger, overload));
        self.outlines.may_draw = true;
        // One that fires afterwards runs once the statement has read and written all that it will.
        if trigger.is_before {
            self.uses.calls += 1;
            self.uses.reads += 1;
        }
        let condition = |source| self.under_search_path(None, |it| it.trigger_condition(table, source, new_row));
        let condition = trigger.condition.as_deref().map(condition).transpose()?;
        let (schema, name) = split_name(&table.name);
        let arguments = Vec::from_iter(trigger.arguments.iter().map(Value::text));
        let words =
            [&trigger.name, trigger.timing(), trigger.level(), event.word(), name, name, schema].map(Value::text);
        let numbers = [crate::system::table_oid(table).into(), Value::Int(arguments.len() as i64)];
        let arguments = if arguments.is_empty() { Value::Null } else { Value::ZeroBased(arguments.into()) };
        Ok(Firing {
            event,
            is_before: trigger.is_before,
            is_for_each_row: trigger.is_for_each_row,
            has_transitions: trigger.old_table.is_some() || trigger.new_table.is_some(),
            condition,
            callee,
            may_set: match trigger.is_before && trigger.is_for_each_row && event == Event::Update {
                true => columns_set_by(&functions[overload].body, table)?,
                false => Vec::new(),
            },
            facts: words.into_iter().chain(numbers).chain([arguments]).collect(),
        })
    }

    /// A `WHEN`, on the rows in the slot `new_row` and the next.
    pub fn trigger_condition(&mut self, table: &Arc<Table>, source: &str, new_row: Slot) -> Result<Expr> {
        let (written, row) = (parse_expression(source)?, table.row_type()?);
        let outer = self.conditioned_table.replace(table.clone());
        let condition = self.isolated(vec![], "trigger WHEN conditions", |compiler| {
            for (name, slot) in [("new", new_row), ("old", new_row + 1)] {
                let place = Place { slot, ..compiler.place(name, row, Modifier::None) };
                compiler.declare(name, None, place.into_kind());
            }
            compiler.expr_as(&written, Type::Bool, "WHEN")
        });
        self.conditioned_table = outer;
        condition
    }

    /// In a `WHEN`, a field of `NEW` or `OLD` is a use of that column.
    pub fn bind_field(&mut self, name: &Name) {
        self.conditioned_names.extend(self.conditioned_table.as_ref().map(|_| name.clone()));
        let table = self.conditioned_table.as_ref().filter(|_| name.qualifier.is_some());
        if let Some((serial, at)) = table.and_then(|table| Some((table.oid_serial(), table.column(&name.name)?))) {
            self.bind(|| Binding::Stored(serial, at));
        }
    }

    /// Declares the arguments of a trigger's function, in the order of [`Firing::facts`]. Returns the type of its result.
    pub fn trigger_variables(&mut self, attachment: Option<&Attachment>, label: &str) -> Result<Type> {
        let row = attachment.map(|it| Result::<_>::Ok(self.catalog.named_table(&it.table)?.row_type()?)).transpose()?;
        let (row, names) = (row.unwrap_or(Type::record()), attachment.map(|it| [&it.new_table, &it.old_table]));
        for name in ["new", "old"] {
            let place = self.place(name, row, Modifier::None);
            // It is compiled for no table only to check its syntax.
            let kind = if attachment.is_some() {
                place.into_kind()
            } else {
                Kind::Record { slot: place.slot, shapes: vec![], current: None }
            };
            self.declare(name, Some(label), kind);
        }
        let transitions =
            names.unwrap_or([&None; 2]).map(|name| format!("{TRANSITION}{}", name.as_deref().unwrap_or_default()));
        let facts = [
            ("tg_name", Type::Name),
            ("tg_when", Type::Text),
            ("tg_level", Type::Text),
            ("tg_op", Type::Text),
            ("tg_table_name", Type::Name),
            ("tg_relname", Type::Name),
            ("tg_table_schema", Type::Name),
            ("tg_relid", Type::Oid),
            ("tg_nargs", Type::Int4),
            ("tg_argv", Type::Text.array()?),
        ];
        let rows = row.array()?;
        for (name, of) in transitions.iter().map(|name| (name.as_str(), rows)).chain(facts) {
            let place = self.place(name, of, Modifier::None);
            self.declare(name, Some(label), Kind::Scalar(place));
        }
        Ok(row)
    }

    /// What `FROM name` stands for, if that is a transition table. A query of `WITH` hides one.
    pub fn transition_table(&self, name: &Name) -> Option<tree::Source> {
        let variable = Name::bare(format!("{TRANSITION}{}", name.name));
        let is_one = name.qualifier.is_none()
            && self.variable_value(&variable).is_some()
            && self.find_named_query(name).is_none();
        let function = Name { qualifier: Some("pg_catalog".to_owned()), name: "unnest".to_owned() };
        is_one.then(|| tree::Source::Function {
            name: function,
            arguments: vec![tree::Expr::Name(variable)],
            named: vec![],
            defined: vec![],
            ordinality: false,
        })
    }
}

/// That of the transition table whose rows `variable` has, if it has any.
pub(super) fn transition_name(variable: &super::variable::Variable) -> Option<&str> {
    variable.name.strip_prefix(TRANSITION).filter(|name| !name.is_empty())
}

pub fn not_a_trigger() -> crate::error::SqlError {
    unsupported("calling a trigger function by itself", "Trigger functions can only be called as triggers.")
}

/// Those that the `body` of a trigger's function names, or all if it may replace the row as a whole.
fn columns_set_by(body: &str, table: &Table) -> Result<Vec<usize>> {
    let words = Vec::from_iter(words(body)?.into_iter().map(|(_, word)| word));
    let name = |at: usize| if let Some(Word::Name(name)) = words.get(at) { name.as_str() } else { "" };
    let has_field = |at: usize| matches!(words.get(at + 1), Some(Word::Dot));
    let may_replace_row = (0..words.len()).any(|at| match name(at) {
        "new" | "old" => !has_field(at) && name(at.wrapping_sub(1)) != "return",
        "return" => !matches!(name(at + 1), "new" | "old" | "null") || has_field(at + 1),
        _ => false,
    });
    let is_named = |column: &str| (0..words.len()).any(|at| name(at) == column);
    Ok(table.visible_columns().filter(|(_, it)| may_replace_row || is_named(&it.name)).map(|(at, _)| at).collect())
}
