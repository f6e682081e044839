//! Which users' functions the expressions in the catalog call, for the DDL that must not pull one from under them.

use std::sync::Arc;

use tidemark_base::Access;

use super::Compiler;
use crate::catalog::{Argument, Catalog, Check, Sequence, Signature, Table, TableColumn};
use crate::error::Result;

pub fn calls_in_default(table: &Table, column: &TableColumn, access: &mut dyn Access) -> Result<Vec<Signature>> {
    calls(access, |compiler| compiler.default(table, column).map(drop))
}

pub fn sequences_in_default(table: &Table, column: &TableColumn, access: &mut dyn Access) -> Result<Vec<String>> {
    let mut compiler = Compiler::new(access);
    // Each function that takes a sequence has "val" in its name.
    if column.default.as_ref().is_some_and(|source| source.to_ascii_lowercase().contains("val")) {
        compiler.default(table, column)?;
    }
    Ok(compiler.unit.sequences)
}

/// The sequence that an identity column draws from. The column may own others too.
pub fn identity_sequence(table: &Table, at: usize, access: &mut dyn Access) -> Result<Option<Sequence>> {
    if table.columns[at].identity.is_none() {
        return Ok(None);
    }
    let name = sequences_in_default(table, &table.columns[at], access)?.pop();
    name.map_or(Ok(None), |name| Catalog::new(access).sequence(&name))
}

pub fn calls_in_check(table: &Arc<Table>, check: &Check, access: &mut dyn Access) -> Result<Vec<Signature>> {
    calls(access, |compiler| {
        let relation = compiler.table_relation(table, None)?;
        compiler.check(&relation, check).map(drop)
    })
}

pub fn calls_in_argument_default(argument: &Argument, access: &mut dyn Access) -> Result<Vec<Signature>> {
    calls(access, |compiler| compiler.argument_default(argument).map(drop))
}

fn calls(access: &mut dyn Access, compile: impl FnOnce(&mut Compiler) -> Result) -> Result<Vec<Signature>> {
    let mut compiler = Compiler::new(access);
    compile(&mut compiler)?;
    let Compiler { unit, mut catalog, .. } = compiler;
    unit.callees.iter().map(|callee| Ok(catalog.functions(&callee.name)?[callee.overload].signature())).collect()
}
