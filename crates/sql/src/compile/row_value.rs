//! Rows as values: `ROW(...)`, the whole row of a table, and the fields of either.

use std::borrow::Cow;
use std::sync::Arc;

use tidemark_value::{CastContext, Field, Function, Modifier, Record, Shape, Type, Value};

use super::scope::Relation;
use super::{Binding, Compiler, Typed};
use crate::Column;
use crate::catalog::VERSION;
use crate::error::{Error, Result, fail, sqlstate, unsupported};
use crate::plan::{Builtin, Expr, Generator};
use crate::syntax::tree::{Expr as Written, Name, TypeName};

/// A constant array of more rows was computed, and not written out.
const WRITTEN_ROWS_MAX: usize = 10_000;

/// Makes something of a row's fields. The type is that of a table, if they are all of its columns.
pub type Build<'run> = fn(&mut Compiler<'run>, Vec<(String, Typed)>, Option<Type>) -> Result<Typed>;

impl<'run> Compiler<'run> {
    /// `ROW(...)`.
    pub fn written_row(&mut self, fields: &[Written], build: Build<'run>) -> Result<Typed> {
        let (names, fields) = ((1..).map(|number| format!("f{number}")), self.without_stars(fields)?);
        let fields = names.zip(self.exprs(&*fields)?).collect();
        build(self, fields, None)
    }

    /// `ROW(...)::composite`, in which a literal or a parameter takes the type of its field.
    pub fn cast_row(&mut self, fields: &[Written], of: Type, shape: &Shape, context: CastContext) -> Result<Expr> {
        let fields = self.without_stars(fields)?;
        if fields.len() != shape.len() {
            return Err(fail(sqlstate::CANNOT_COERCE, format!("cannot cast type record to {of}")).into());
        }
        let mut values = Vec::new();
        for (written, field) in fields.iter().zip(shape.iter()) {
            let typed = self.expr(written)?;
            let value = self.convert(typed, field.of, context)?;
            // The caller sees to the domains.
            values.push(self.fit(value, Type::Unknown, field.modifier.plain(), context)?);
        }
        self.fold(row_of(of, shape, values))
    }

    /// Converts a `ROW(...)` or an `ARRAY[...]` of those that was compiled before its type was known. A literal in it is then read
    /// once, as any other, and a stored text is seen to depend on it. Anything else is given back, to be converted as it runs.
    pub fn row_by_fields(&mut self, typed: Typed, to: Type) -> Result<Result<Expr, Typed>> {
        let row_type = to.element().unwrap_or(to);
        let is_untyped = typed.of.element().unwrap_or(typed.of) == Type::record();
        let Some(shape) = row_type.shape().filter(|_| is_untyped) else { return Ok(Err(typed)) };
        let written = known_shape(&typed).filter(|it| it.len() == shape.len());
        let constants = |values: &mut dyn Iterator<Item = &Value>| Vec::from_iter(values.cloned().map(Expr::Constant));
        let parts = match typed.expr {
            Expr::Constant(Value::Record(row)) if written.is_some() => constants(&mut row.fields()),
            Expr::Builtin(row) if written.is_some() && row.name == "row" => row.arguments.into_iter().skip(1).collect(),
            Expr::Constant(Value::Array(rows)) if rows.len() <= WRITTEN_ROWS_MAX => constants(&mut rows.iter()),
            Expr::Array(rows) => rows,
            expr => {
                if !matches!(expr, Expr::Constant(Value::Null)) {
                    self.bind_labels(row_type);
                }
                return Ok(Err(Typed { expr, ..typed }));
            }
        };
        self.count_nodes(parts.len())?;
        let mut converted = Vec::new();
        let Some(written) = written else {
            for row in parts {
                converted.push(self.convert(Typed::new(row, Type::record()), row_type, CastContext::Procedural)?);
            }
            return self.fold(Expr::Array(converted)).map(Ok);
        };
        for ((expr, from), field) in parts.into_iter().zip(written.iter()).zip(shape.iter()) {
            let is_literal = from.of == Type::Text && matches!(expr, Expr::Constant(_));
            let typed = Typed::new(expr, if is_literal { Type::Unknown } else { from.of });
            // A default whose label has gone must fail only the writes that take it.
            let value = match Error::apart(self.convert(typed, field.of, CastContext::Procedural))? {
                Err(error) if is_literal => Expr::Fail(error),
                value => value?,
            };
            converted.push(self.fit(value, Type::Unknown, field.modifier.plain(), CastContext::Assignment)?);
        }
        self.fold(row_of(row_type, shape, converted)).map(Ok)
    }

    /// For a value of this type that may be read from any text: what it means goes by every label.
    fn bind_labels(&mut self, of: Type) {
        if self.bindings.is_none() {
            return;
        }
        let of = of.element().unwrap_or(of);
        of.user().iter().flat_map(|it| it.labels()).for_each(|label| self.bind(|| Binding::Name(label.name.clone())));
        of.shape().iter().flat_map(|shape| shape.iter()).for_each(|field| self.bind_labels(field.of));
    }

    /// A [`Build`] that gives the row itself.
    pub fn row_value(&mut self, fields: Vec<(String, Typed)>, of: Option<Type>) -> Result<Typed> {
        let (mut shape, mut values) = (Vec::new(), Vec::new());
        for (name, typed) in fields {
            // It would be sent as a number.
            let typed = match typed.of.element().unwrap_or(typed.of).is_reference() {
                true => Typed::new(self.convert(typed, Type::Text, CastContext::Explicit)?, Type::Text),
                false => self.settle(typed, None)?,
            };
            // What becomes of a row of no type cannot be followed.
            self.note_shown(&[typed.of].map(|it| if of.is_none() { it } else { Type::Unknown }), Type::Text);
            shape.push(Field { name, of: typed.of, modifier: typed.modifier });
            values.push(typed.expr);
        }
        let of = of.unwrap_or(Type::record());
        self.records.note_other(of);
        let row = row_of(of, &of.shape().cloned().unwrap_or_else(|| Arc::new(shape)), values);
        Ok(Typed::new(self.fold(row)?, of))
    }

    /// The row of the relation that is called `name`, if there is one.
    pub fn whole_row(&mut self, name: &str, build: Build<'run>) -> Result<Option<Typed>> {
        let Some((level, place)) = self.find_relation(name) else { return Ok(None) };
        let mut columns = self.all_columns(Some(name))?;
        columns.extend(self.later_columns(level, place)?);
        self.count_nodes(2 * columns.len())?;
        let Relation { first, table, .. } = &self.scopes[level].relations[place];
        // Aliases do not rename the fields of a row's type.
        let names = self.aliased_rows.iter().filter(|row| row.0 == *first).flat_map(|row| &row.1);
        columns.iter_mut().zip(names).for_each(|((alias, _), name)| alias.clone_from(name));
        let nullable = self.nullable_rows.iter().find(|row| row.0 == *first).copied();
        let is_named = table.is_some() || self.view_rows.iter().any(|row| row.0 == *first);
        // A type is kept for the life of the process, so the row of a temporary table is only a record.
        let is_temporary = table.as_ref().is_some_and(|table| table.id.is_temporary());
        let table = table.as_ref().filter(|_| !is_temporary);
        // In a view, the table may have had columns hidden.
        let table = table.map(|table| self.catalog.table(&table.name)).transpose()?.flatten();
        let of =
            table.filter(|it| it.visible_columns().count() == columns.len()).map(|it| it.row_type()).transpose()?;
        let row = |compiler: &mut Self| {
            let fields: Vec<_> = columns.into_iter().map(|(name, path)| (name, compiler.column(path))).collect();
            let values = Vec::from_iter(fields.iter().map(|(_, field)| field.expr.clone()));
            build(compiler, fields, of).map(|row| (row, values))
        };
        // The row of a table or a view is whatever its columns are now.
        [level, place].into_iter().for_each(|at| self.bind(|| Binding::Place(at)));
        let had_others = self.records.has_others;
        let (row, values) = if is_named { self.unbound(row) } else { row(self) }?;
        if let Some(shape) = known_shape(&row).filter(|_| is_temporary) {
            self.records.has_others = had_others;
            self.records.note_temporary(shape);
        }
        // A row that an outer join did not find is NULL, unlike a row of NULLs.
        let signs = match nullable {
            None => return Ok(Some(row)),
            Some((_, Some(presence))) => {
                self.references.push(presence);
                values.into_iter().chain([Expr::Slot(presence)]).collect()
            }
            Some((_, None)) => {
                vec![self.name(&Name { qualifier: Some(name.to_owned()), name: VERSION.to_owned() })?.expr]
            }
        };
        let is_missing = signs.into_iter().map(|sign| Expr::Same(Box::new([sign, Expr::NULL])));
        Ok(Some(Typed::new(Expr::Case(vec![Expr::And(is_missing.collect()), Expr::NULL, row.expr]), row.of)))
    }

    /// A bare name that is no column's and no variable's may be a relation's.
    pub fn name_or_row(&mut self, name: &Name) -> Result<Typed> {
        if let Some(row) = self.gathered_row(name)? {
            return Ok(row);
        }
        match self.name(name) {
            Err(error) if name.qualifier.is_none() && error.code == sqlstate::UNDEFINED_COLUMN => {
                Ok(self.whole_row(&name.name, Self::row_value)?.ok_or(error)?)
            }
            typed => Ok(typed?),
        }
    }

    /// `name.*` as one value.
    pub fn starred_row(&mut self, name: &str) -> Result<Typed> {
        match self.whole_row(name, Self::row_value)? {
            Some(row) => Ok(row),
            None if self.is_record(&Name::bare(name)) => Ok(self.name(&Name::bare(name))?),
            None => Err(super::scope::missing_relation(name).into()),
        }
    }

    /// In `ROW` and `VALUES`, `name.*` stands for each of the fields.
    pub fn without_stars<'tree>(&self, list: &'tree [Written]) -> Result<Cow<'tree, [Written]>> {
        if !list.iter().any(|it| matches!(it, Written::Star(_))) {
            return Ok(list.into());
        }
        let mut all = Vec::new();
        for written in list {
            let Written::Star(row) = written else {
                all.push(written.clone());
                continue;
            };
            let names: Vec<_> = match self.find_relation(row).is_none() && self.is_record(&Name::bare(row)) {
                true => self.field_names(row)?.into_iter().map(|(_, field)| field).collect(),
                false => {
                    let names = self.all_columns(Some(row))?.into_iter();
                    names.map(|(name, _)| Name { qualifier: Some(row.clone()), name }).collect()
                }
            };
            all.extend(names.into_iter().map(Written::Name));
        }
        Ok(all.into())
    }

    pub fn field_value(&mut self, row: Typed, name: &str) -> Result<Typed> {
        self.records.fields_taken += usize::from(row.of == Type::record());
        let Some(shape) = self.records.shape_of(&row) else { return self.untyped_field(row, name) };
        let missing =
            || fail(sqlstate::UNDEFINED_COLUMN, format!("column \"{name}\" not found in data type {}", row.of));
        let at = shape.iter().position(|field| field.name == name).ok_or_else(missing)?;
        let Field { of, modifier, .. } = shape[at];
        self.bind(|| Binding::Field(at, of));
        Ok(Typed { expr: self.fold(field_of(row.expr, row.of, at, of))?, of, modifier })
    }

    /// Its type must be the same in all the rows that it may be of. Its place is found as it runs.
    fn untyped_field(&mut self, row: Typed, name: &str) -> Result<Typed> {
        let mut fields =
            self.records.known_shapes().iter().flat_map(|shape| shape.iter()).filter(|field| field.name == name);
        let first = fields.next().filter(|first| row.of == Type::record() && fields.all(|other| other == *first));
        let field = first.ok_or_else(|| no_fields(row.of))?.clone();
        let (of, modifier, model) = (field.of, field.modifier, Record::of_nulls(&Arc::new(vec![field])));
        Ok(Typed {
            expr: call("named field", Function::named_field(of), vec![row.expr, Expr::Constant(model)]),
            of,
            modifier,
        })
    }

    /// The names that `(row).*` stands for.
    pub fn fields_named(&mut self, row: &Written) -> Result<Vec<String>> {
        let row = self.expr(row)?;
        let shape = self.records.shape_of(&row).or_else(|| self.records.only_shape(row.of));
        Ok(shape.ok_or_else(|| no_fields(row.of))?.iter().map(|field| field.name.clone()).collect())
    }

    /// In `FROM`, each row that a function gives is taken apart. `defined` are the fields of one that has no type.
    pub fn spread(
        &mut self,
        generator: Generator,
        columns: Vec<Column>,
        defined: &[(String, TypeName)],
    ) -> Result<(Generator, Vec<Column>)> {
        if !matches!(generator, Generator::Unnest) {
            columns.iter().filter(|_| defined.is_empty()).for_each(|column| self.records.note_other(column.of));
        }
        if self.has_found_procedure() {
            return Ok((generator, columns));
        }
        let is_untyped = matches!(&columns[..], [only] if only.of == Type::record());
        let may_be_taken = is_untyped && defined.is_empty() && matches!(generator, Generator::Unnest);
        let taken = self.records.only_shape(Type::record()).filter(|_| may_be_taken);
        self.records.fields_taken += usize::from(taken.is_some());
        if is_untyped == defined.is_empty() && taken.is_none() {
            let problem = if is_untyped { "is required for" } else { "is only allowed for" };
            return Err(crate::error::syntax_error(format!(
                "a column definition list {problem} functions returning \"record\""
            ))
            .into());
        }
        // The columns of OUT parameters stay as they are.
        if !(columns.len() == 1 || matches!(generator, Generator::Unnest)) || !columns.iter().any(|it| it.of.is_row()) {
            return Ok((generator, columns));
        }
        let defined = taken.map_or_else(|| self.defined_shape(defined), Ok)?;
        let (mut shapes, mut spread) = (Vec::new(), Vec::new());
        for column in columns {
            let shape = if is_untyped { Some(&defined) } else { column.of.shape() };
            match shape {
                Some(shape) => spread
                    .extend(shape.iter().map(|it| Column { modifier: it.modifier, ..Column::new(&it.name, it.of) })),
                None => spread.push(column),
            }
            shape.iter().flat_map(|shape| shape.iter()).for_each(|field| self.records.note_other(field.of));
            shapes.push(shape.cloned());
        }
        Ok((Generator::Spread(Box::new(generator), shapes), spread))
    }

    pub fn defined_shape(&mut self, defined: &[(String, TypeName)]) -> Result<Shape> {
        let field = |(name, written): &(String, TypeName)| {
            let (of, modifier) = self.resolve_type(written)?;
            if super::user_type::has_domain(of, modifier) {
                return Err(unsupported("a domain in a column definition list", "Cast the column afterwards.").into());
            }
            Ok(Field { name: name.clone(), of, modifier })
        };
        defined.iter().map(field).collect::<Result<_>>().map(Arc::new)
    }
}

pub fn shape_of<'column>(columns: impl IntoIterator<Item = &'column Column>) -> Shape {
    Arc::new(columns.into_iter().map(|it| Field { name: it.name.clone(), of: it.of, modifier: it.modifier }).collect())
}

pub fn row_of(of: Type, shape: &Shape, fields: impl IntoIterator<Item = Expr>) -> Expr {
    call("row", Function::row(of, shape), [Expr::Constant(Record::of_nulls(shape))].into_iter().chain(fields).collect())
}

pub fn field_of(row: Expr, of: Type, at: usize, field: Type) -> Expr {
    call("field", Function::field(of, field), vec![row, Expr::Constant((at as i64).into())])
}

/// `IS NULL`, or else `IS NOT NULL`.
pub fn row_null_test(row: Typed, is_null: bool) -> Expr {
    call("null test", Function::row_null_test(row.of), vec![row.expr, Expr::Constant(is_null.into())])
}

fn call(name: &str, function: Function, arguments: Vec<Expr>) -> Expr {
    Expr::Builtin(Box::new(Builtin { name: name.to_owned(), function, arguments }))
}

/// That of its type, or of the `ROW` that it is.
pub fn known_shape(row: &Typed) -> Option<Shape> {
    let model = match &row.expr {
        Expr::Builtin(builtin) if builtin.name == "row" => builtin.arguments.first()?,
        other => other,
    };
    let written = if let Expr::Constant(Value::Record(model)) = model { Some(&model.shape) } else { None };
    row.of.shape().or(written).cloned()
}

fn no_fields(of: Type) -> crate::error::SqlError {
    match of.is_row() {
        true => unsupported(
            "a field of a row of no type",
            "Cast the row to a composite type, or select its fields as columns.",
        ),
        false => fail(
            sqlstate::WRONG_OBJECT_TYPE,
            format!("column notation applied to type {of}, which is not a composite type"),
        ),
    }
}

impl Typed {
    /// Whether it is known to keep the constraints of this type.
    pub fn is_of(&self, of: Type, modifier: Modifier) -> bool {
        (self.of, self.modifier) == (of, modifier)
    }
}
