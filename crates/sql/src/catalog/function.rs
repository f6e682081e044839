//! A function's definition. It is stored as it is, so its fields are a disk format.

use serde::{Deserialize, Serialize};
use tidemark_value::Type;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Function {
    pub name: String,
    pub arguments: Vec<Argument>,
    /// The columns of the result. A function that returns a plain value has one, with no name.
    pub results: Vec<(Option<String>, Type)>,
    /// Set if the result is a row of this table.
    pub returned_table: Option<String>,
    pub returns_set: bool,
    pub language: Language,
    pub strict: bool,
    pub volatile: bool,
    pub body: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Argument {
    pub name: Option<String>,
    pub of: Type,
    pub input: bool,
    pub output: bool,
    pub default: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Language {
    Sql,
    PlPgSql,
}

/// What tells one function from all others.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Signature {
    pub name: String,
    pub inputs: Vec<Type>,
}

impl std::fmt::Display for Signature {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(&signature(&self.name, &self.inputs))
    }
}

impl Function {
    pub fn signature(&self) -> Signature {
        Signature { name: self.name.clone(), inputs: self.input_types() }
    }

    pub fn inputs(&self) -> impl Iterator<Item = &Argument> {
        self.arguments.iter().filter(|argument| argument.input)
    }

    pub fn input_types(&self) -> Vec<Type> {
        self.inputs().map(|argument| argument.of).collect()
    }
}

/// A function as messages name it: `book(text, integer)`.
pub fn signature(name: &str, types: &[Type]) -> String {
    format!("{name}({})", types.iter().map(Type::to_string).collect::<Vec<_>>().join(", "))
}
