//! The way to the [`crate::system`] tables and functions.

use tidemark_base::Access;
use tidemark_value::Value;

use super::expr::Values;
use super::generator::Offer;
use super::{Held, Machine};
use crate::catalog::{Catalog, full_name, search_path};
use crate::error::Result;
use crate::plan::Expr;
use crate::system::{Caller, Computed, Inspector, SystemFunction, SystemTable};

impl<'run> Machine<'run> {
    pub fn system_rows(&mut self, table: &'static SystemTable, offer: Offer<'_, 'run>) -> Result {
        let memory = self.memory;
        let (inspector, held, access) = self.inspector();
        let rows = inspector.rows(table, access, |bytes, access| {
            held.add(bytes)?;
            Ok(access.hold(memory.get())?)
        })?;
        let counter_column = table.computed_columns().find(|(_, how)| *how == Computed::Counter);
        rows.each(&mut |row| {
            self.spend(row.len() / 2)?;
            if let Some((at, _)) = counter_column
                && let [Value::Text(schema), Value::Text(name), ..] = &row[..]
                && let Some(sequence) = Catalog::new(self.access).sequence(&full_name(schema, name))?
                && self.may_list_counter(&sequence)
            {
                let counter = self.counter_in_row(&sequence)?;
                row[at] = if counter.is_called { counter.value.into() } else { Value::Null };
            }
            offer(self, row)
        })
    }

    #[inline(never)]
    pub fn system_call(&mut self, function: &SystemFunction, arguments: &[Expr]) -> Result<Value> {
        let mut values = Values::new();
        self.values(arguments, &mut values)?;
        let is_in_definer = self.is_in_definer;
        let (inspector, _, access) = self.inspector();
        inspector.caller.is_in_definer = is_in_definer;
        if let Some(parts) = inspector.sized_parts(function, &values, access)? {
            return self.size_of(&parts);
        }
        let value = inspector.call(function, &values, access)?;
        self.made(value)
    }

    pub(super) fn inspector(&mut self) -> (&mut Inspector, &mut Held<'run>, &mut dyn Access) {
        let is_administrator = self.level == crate::Group::Administrator;
        let bars_temporary_tables = self.access.has_temporary_tables() && self.bars_temporary_tables();
        let Self { inspector, access, context, founder, memory, engine, .. } = self;
        // A function may have a search path of its own.
        let search_path = search_path(*access);
        inspector.take_if(|it| {
            it.0.caller.search_path != search_path || it.0.caller.bars_temporary_tables != bars_temporary_tables
        });
        let (inspector, held) = &mut **inspector.get_or_insert_with(|| {
            let site = access.placement().site_name(access.client_site()).into();
            let (session, founder) = (context.session.clone(), (*founder).into());
            let caller = Caller {
                session,
                founder,
                site,
                is_administrator,
                is_in_definer: false,
                bars_temporary_tables,
                search_path,
            };
            let recent = engine.map(|it| it.recent_schemas.clone()).unwrap_or_default();
            Box::new((Inspector::new(caller, recent), Held::new(memory)))
        });
        (inspector, held, *access)
    }
}
