//! `CALL`. A procedure is a function that only this may call, and that is given an argument for each of its outputs too.

use super::Compiler;
use crate::Column;
use crate::catalog::Function;
use crate::error::{Result, fail, sqlstate};
use crate::plan::Data;
use crate::syntax::tree::{self, Call, Name, Select, Source};

/// The `CALL` that is being compiled.
pub struct Calling {
    name: Name,
    /// Once the procedure has been found: for each of its outputs, the place among the call's arguments of the one that stands for it.
    outputs: Option<Vec<Option<usize>>>,
}

/// A call as a query, its columns if it has any outputs, and the arguments that stand for those.
type Called = (Data, Option<Vec<Column>>, Vec<Option<usize>>);

impl Compiler<'_> {
    pub fn procedure_call(&mut self, call: &Call) -> Result<Called> {
        let Call { name, arguments, named, .. } = call.clone();
        self.calling = Some(Calling { name: name.clone(), outputs: None });
        let source = Source::Function { name, arguments, named, defined: vec![], ordinality: false };
        let compiled = self.statement(&tree::Data::Select(Box::new(Select::all_of(source))), &[]);
        let (outputs, (data, columns)) = (self.calling.take().and_then(|it| it.outputs), compiled?);
        let error = || {
            fail(sqlstate::WRONG_OBJECT_TYPE, format!("{} is not a procedure", call.name))
                .with_hint("To call a function, use SELECT.")
        };
        let outputs = outputs.ok_or_else(error)?;
        Ok((data, columns.filter(|_| !outputs.is_empty()), outputs))
    }

    /// For a call that has turned out to be of a procedure. `places` are those of its arguments among the parameters.
    pub fn note_procedure(&mut self, name: &Name, procedure: &Function, places: &[usize]) -> Result {
        let Some(calling) = self.calling.as_mut().filter(|it| it.name == *name && it.outputs.is_none()) else {
            return Err(fail(sqlstate::WRONG_OBJECT_TYPE, format!("{name} is a procedure"))
                .with_hint("To call a procedure, use CALL.")
                .into());
        };
        let outputs = procedure.arguments.iter().enumerate().filter(|(_, argument)| argument.output);
        calling.outputs = Some(outputs.map(|(at, _)| places.iter().position(|&place| place == at)).collect());
        Ok(())
    }

    pub fn has_found_procedure(&self) -> bool {
        self.calling.as_ref().is_some_and(|it| it.outputs.is_some())
    }
}
