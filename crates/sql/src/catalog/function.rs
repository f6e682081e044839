//! A function's definition. It is stored as it is, so its fields are a disk format.

use crate::Column;
use minicbor::{Decode, Encode};
use tidemark_value::Modifier;
use tidemark_value::Type;

use super::{EVERY_ROLE, Grants, Privilege};

#[derive(Clone, Debug, Encode, Decode)]
pub struct Function {
    #[n(0)]
    pub name: String,
    #[n(1)]
    pub arguments: Vec<Argument>,
    /// The columns of the result. A function that returns a plain value has one, with no name.
    #[n(2)]
    pub results: Vec<(Option<String>, Type)>,
    /// Set if the result is a row of this table.
    #[n(3)]
    pub returned_table: Option<String>,
    #[n(4)]
    pub returns_set: bool,
    #[n(5)]
    pub language: Language,
    #[n(6)]
    pub strict: bool,
    #[n(7)]
    pub volatile: bool,
    #[n(8)]
    pub body: String,
    #[n(9)]
    pub comment: Option<String>,
    /// `SECURITY DEFINER`: a role that has been granted `EXECUTE` may use every table through it.
    #[cbor(n(10), default)]
    pub is_definer: bool,
    /// What the names in its body are resolved by, if not by the caller's search path.
    #[n(11)]
    pub search_path: Option<String>,
    #[cbor(n(12), default)]
    pub grants: Grants,
    /// Whether it has lost the default of [`Self::grants_in_force`].
    #[cbor(n(13), default)]
    pub is_revoked_from_public: bool,
    /// From format 12 on. An earlier release stored `IMMUTABLE` as `STABLE`.
    #[cbor(n(14), default)]
    pub is_immutable: bool,
    /// That of a plain result. From format 12 on.
    #[n(15)]
    pub domain: Option<Modifier>,
    /// The type of the rows of [`Self::returned_table`], as they are now.
    #[cbor(skip)]
    pub returned_row: Option<Type>,
    /// From format 12 on.
    #[cbor(n(16), default)]
    pub is_procedure: bool,
    /// The extension that it is a part of. From format 12 on.
    #[n(19)]
    pub extension: Option<String>,
}

#[derive(Clone, Debug, Encode, Decode)]
pub struct Argument {
    #[n(0)]
    pub name: Option<String>,
    #[n(1)]
    pub of: Type,
    #[n(2)]
    pub input: bool,
    #[n(3)]
    pub output: bool,
    #[n(4)]
    pub default: Option<String>,
    /// From format 12 on. It has no part in the signature.
    #[n(5)]
    pub domain: Option<Modifier>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(index_only)]
pub enum Language {
    #[n(0)]
    Sql,
    #[n(1)]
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

impl Argument {
    /// As SQL. That is its domain's, if it has one.
    pub fn type_name(&self) -> String {
        self.domain.map_or_else(|| self.of.to_string(), |domain| domain.describe(self.of))
    }

    pub fn modifier(&self) -> Modifier {
        self.domain.unwrap_or_default()
    }
}

impl Function {
    /// What it gives: its output arguments, or else one value with no name, which may be a row.
    pub fn outputs(&self) -> Vec<Column> {
        let mut outputs = self.arguments.iter().filter(|argument| argument.output);
        let column = |(name, of): &(Option<String>, Type)| Column {
            modifier: outputs.next().map_or(self.domain.unwrap_or_default(), Argument::modifier),
            ..Column::new(name.clone().unwrap_or_default(), *of)
        };
        self.returned_row.map_or_else(|| self.results.iter().map(column).collect(), |row| vec![Column::new("", row)])
    }

    /// Those of its arguments and its results.
    pub fn types(&self) -> impl Iterator<Item = (Type, Modifier)> {
        let results = self
            .results
            .iter()
            .filter(|_| self.returned_table.is_none())
            .map(|(_, of)| (*of, self.domain.unwrap_or_default()));
        self.arguments.iter().map(|it| (it.of, it.modifier())).chain(results)
    }

    pub fn change_types<E>(
        &mut self,
        mut change: impl FnMut(&mut Type, &mut Modifier) -> Result<(), E>,
    ) -> Result<(), E> {
        for argument in &mut self.arguments {
            change(&mut argument.of, argument.domain.as_mut().unwrap_or(&mut Modifier::None))?;
        }
        let mut results = self.results.iter_mut().filter(|_| self.returned_table.is_none());
        results.try_for_each(|(_, of)| change(of, self.domain.as_mut().unwrap_or(&mut Modifier::None)))
    }

    pub fn signature(&self) -> Signature {
        Signature { name: self.name.clone(), inputs: self.input_types() }
    }

    /// Every role may call a function by default, unless that would let it do more than it may by itself.
    pub fn grants_in_force(&self) -> Grants {
        let mut grants = self.grants.clone();
        if !self.is_definer && !self.is_revoked_from_public {
            grants.set(Privilege::Execute, EVERY_ROLE, true);
        }
        grants
    }

    pub fn kind(&self) -> &'static str {
        if self.is_procedure { "PROCEDURE" } else { "FUNCTION" }
    }

    pub fn volatility(&self) -> &'static str {
        match (self.volatile, self.is_immutable) {
            (true, _) => "VOLATILE",
            (false, true) => "IMMUTABLE",
            (false, false) => "STABLE",
        }
    }

    /// All that decides its result, as a text.
    pub fn behaviour(&self) -> String {
        let arguments = self.arguments.iter().map(|it| {
            format!("{} {}", it.name.as_deref().unwrap_or_default(), it.default.as_deref().unwrap_or_default())
        });
        let (arguments, language) = (Vec::from_iter(arguments).join(","), u8::from(self.language == Language::Sql));
        format!("{} {arguments} {language} {} {} {}", self.signature(), self.volatility(), self.strict, self.body)
    }

    /// The arguments that a call passes. That of a procedure passes all.
    pub fn inputs(&self) -> impl Iterator<Item = &Argument> {
        self.arguments.iter().filter(|argument| argument.input || self.is_procedure)
    }

    pub fn input_types(&self) -> Vec<Type> {
        self.inputs().map(|argument| argument.of).collect()
    }
}

/// A function as messages name it: `book(text, integer)`.
pub fn signature(name: &str, types: &[Type]) -> String {
    format!("{name}({})", types.iter().map(Type::to_string).collect::<Vec<_>>().join(", "))
}
