//! A function's variables.
//!
//! A `record` takes the shape of whatever row it is given, but slots and types are fixed at compile time. So each
//! shape that a record is given has slots of its own, and a field means that of the shape last given in the text. The
//! record's own slot holds the number of the shape that it has at run time, and reading a field checks that they agree.

use super::row_value::{field_of, row_of, shape_of};
use crate::error::Result;
use crate::plan::Target;
use tidemark_value::{Cast, CastContext, Shape};
use tidemark_value::{Modifier, Type};

use super::{Compiler, Typed};
use crate::Column;
use crate::error::{Checked, SqlError, fail, sqlstate, syntax_error, too_complex, unsupported};
use crate::plan::{Expr, Slot};
use crate::syntax::tree::Name;

/// Before the number of a record's field, in the place of its name. No identifier has this character.
const BY_PLACE: char = '\0';

/// Each assignment to a record searches all the shapes that it has been given.
const SHAPES_MAX: usize = 1000;
/// How many of those are searched for a field that is named, besides the current one.
const OTHER_SHAPES_MAX: usize = 8;

#[derive(Clone)]
pub struct Variable {
    pub name: String,
    /// The label of its block, or the name of its function.
    pub label: Option<String>,
    pub kind: Kind,
}

#[derive(Clone)]
pub enum Kind {
    Scalar(Place),
    /// Of a composite type: the whole, and its fields, which share its slot.
    Row(Place, Vec<Place>),
    Record {
        slot: Slot,
        shapes: Vec<Vec<Place>>,
        current: Option<usize>,
    },
}

/// Somewhere that one value can be kept.
#[derive(Clone)]
pub struct Place {
    pub slot: Slot,
    pub column: Column,
    pub constant: bool,
    pub not_null: bool,
    /// Set if it is a field of the row in the slot: its place, in a row of this shape.
    pub field: Option<(usize, Shape)>,
}

/// Where each column of a row goes. For a record, also its slot and the number of its new shape.
pub type RowPlaces = (Vec<Place>, Option<(Slot, i64)>);

impl Variable {
    /// Whether it is what `qualifier` means in `record.field` or `label.record.field`.
    fn is_record_called(&self, qualifier: &str) -> bool {
        let (label, name) = Name::parts_of(qualifier);
        self.name == name
            && !matches!(self.kind, Kind::Scalar(_))
            && label.is_none_or(|_| self.label.as_deref() == label)
    }
}

impl Place {
    pub fn value(&self) -> Typed {
        let (whole, of) = (Expr::Slot(self.slot), self.column.of);
        let expr = match self.field {
            Some((at, _)) => field_of(whole, Type::record(), at, of),
            None => whole,
        };
        Typed { expr, of, modifier: self.column.modifier }
    }

    /// Those of the row that it holds.
    pub fn fields(&self, shape: &Shape) -> Vec<Self> {
        let place = |(at, field): (usize, &tidemark_value::Field)| Self {
            column: Column { modifier: field.modifier, ..Column::new(&field.name, field.of) },
            not_null: false,
            field: Some((at, shape.clone())),
            ..self.clone()
        };
        shape.iter().enumerate().map(place).collect()
    }

    /// As a variable.
    pub fn into_kind(self) -> Kind {
        match self.column.of.shape() {
            Some(shape) => Kind::Row(self.clone(), self.fields(shape)),
            None => Kind::Scalar(self),
        }
    }
}

impl Compiler<'_> {
    pub fn place(&mut self, name: &str, of: Type, modifier: Modifier) -> Place {
        let column = Column { modifier, ..Column::new(name, of) };
        Place { slot: self.allocate(1), column, constant: false, not_null: false, field: None }
    }

    /// For values of type `from`.
    pub fn target(&mut self, place: &Place, from: Type) -> Result<Target> {
        let Column { name, of, modifier, .. } = &place.column;
        Ok(Target {
            slot: place.slot,
            cast: Cast::resolve(from, *of, CastContext::Procedural).filter(|cast| !cast.is_identity()),
            modifier: modifier.plain(),
            not_null: place.not_null.then(|| name.clone()),
            field: place.field.clone(),
            check: self.domain_check(*of, *modifier)?.map(Box::new),
        })
    }

    pub fn declare(&mut self, name: &str, label: Option<&str>, kind: Kind) {
        self.variables.push(Variable { name: name.to_owned(), label: label.map(str::to_owned), kind });
    }

    /// None if no variable has this name.
    pub fn variable_value(&self, name: &Name) -> Option<Checked<Typed>> {
        let (index, field) = self.find_variable(name)?;
        if let (Kind::Record { slot, shapes, .. }, None) = (&self.variables[index].kind, field) {
            return Some(Ok(whole_record(*slot, shapes, &name.name)));
        }
        Some(self.place_in(index, field).map(|place| match self.variables[index].kind {
            Kind::Record { slot, current: Some(shape), .. } => {
                let name = &self.variables[index].name;
                guarded(place, (slot, name), shape, Expr::Fail(unassigned(name)))
            }
            _ => place.value(),
        }))
    }

    /// Where an assignment to `name` goes.
    pub fn assignable(&self, name: &Name) -> Checked<Place> {
        let (index, field) = self.known_variable(name)?;
        let place = self.place_in(index, field)?;
        if place.constant {
            return Err(fail(sqlstate::ERROR_IN_ASSIGNMENT, format!("variable \"{name}\" is declared CONSTANT")));
        }
        Ok(place.clone())
    }

    pub fn note_record(&mut self, name: &Name) {
        if let Some((index, Some(field))) = self.find_variable(name)
            && let Kind::Record { slot, shapes, current: Some(current) } = &self.variables[index].kind
        {
            // PostgreSQL checks the type even of a field that it does not read.
            let type_in = |shape: usize| shapes[shape].iter().find(|it| it.column.name == field).map(|it| it.column.of);
            let has_field = |&shape: &usize| type_in(shape) == type_in(*current);
            let others = (0..shapes.len()).rev().take(OTHER_SHAPES_MAX).filter(|it| it != current).filter(has_field);
            let named = (*slot, Vec::from_iter([*current].into_iter().chain(others)));
            if !self.named_records.contains(&named) {
                self.named_records.push(named);
            }
        }
    }

    /// Whether a record that has been named since the last call lacks a row with that field. See [`crate::error::unread_field`].
    pub fn take_record_test(&mut self) -> Option<Expr> {
        let lacks = |(slot, shapes): (Slot, Vec<usize>)| {
            let has = |shape| Expr::Same(Box::new([Expr::Slot(slot), Expr::Constant((shape as i64).into())]));
            Expr::Not(Box::new(Expr::Or(shapes.into_iter().map(has).collect())))
        };
        let tests = Vec::from_iter(self.named_records.drain(..).map(lacks));
        (!tests.is_empty()).then_some(Expr::Or(tests))
    }

    /// If `name` is a record's field, a read of it, which fails unless the record has a row with that field by then.
    pub fn field_check(&self, name: &Name) -> Option<Expr> {
        let (index, _) = self.find_variable(name).filter(|(_, field)| field.is_some())?;
        let is_record = matches!(self.variables[index].kind, Kind::Record { .. });
        Some(self.variable_value(name).filter(|_| is_record)?.ok()?.expr)
    }

    /// The index of the variable, and the field of it, that `name` means.
    pub fn known_variable<'name>(&self, name: &'name Name) -> Checked<(usize, Option<&'name str>)> {
        let outermost = name.qualifier.as_deref().and_then(|it| Name::parts_of(it).0);
        self.find_variable(name).ok_or_else(|| match outermost {
            Some(record) if self.is_record(&Name::bare(record)) => {
                unsupported("assigning to a field of a field", "Assign the whole inner row.")
            }
            _ => syntax_error(format!("\"{name}\" is not a known variable")),
        })
    }

    pub fn is_record(&self, name: &Name) -> bool {
        matches!(self.find_variable(name), Some((index, None)) if !matches!(self.variables[index].kind, Kind::Scalar(_)))
    }

    /// If `name` is a whole variable of type `record`, the slot with the number of its shape. That is NULL while it has no row.
    pub fn record_slot(&self, name: &Name) -> Option<Slot> {
        let (index, _) = self.find_variable(name).filter(|(_, field)| field.is_none())?;
        if let Kind::Record { slot, .. } = self.variables[index].kind { Some(slot) } else { None }
    }

    /// The name of each of its fields, and one that means just that field, since several may have the same.
    pub fn field_names(&self, record: &str) -> Checked<Vec<(String, Name)>> {
        let (index, mut seen) = (self.known_variable(&Name::bare(record))?.0, std::collections::BTreeSet::new());
        let field = |(at, Place { column, .. }): (usize, &Place)| {
            let name = if seen.insert(column.name.clone()) { column.name.clone() } else { format!("{BY_PLACE}{at}") };
            (column.name.clone(), Name { qualifier: Some(record.to_owned()), name })
        };
        Ok(self.fields(index)?.iter().enumerate().map(field).collect())
    }

    /// A record's fields, which are NULL while it has none.
    pub fn record_or_null(&self, record: &str) -> Checked<Vec<Typed>> {
        let index = self.known_variable(&Name::bare(record))?.0;
        if let Kind::Record { slot, current: None, .. } = self.variables[index].kind {
            let is_unset = Expr::Same(Box::new([Expr::Slot(slot), Expr::NULL]));
            let parts = vec![is_unset, Expr::NULL, Expr::Fail(several_shapes(record))];
            return Ok(vec![Typed::new(Expr::Case(parts), Type::Bool)]);
        }
        if matches!(&self.variables[index].kind, Kind::Row(_, fields) if fields.is_empty()) {
            return Ok(vec![Typed::new(Expr::NULL, Type::Bool)]);
        }
        let fields = self.fields(index)?.iter();
        Ok(match self.variables[index].kind {
            Kind::Record { slot, current: Some(shape), .. } => {
                fields.map(|place| guarded(place, (slot, record), shape, Expr::NULL)).collect()
            }
            _ => fields.map(Place::value).collect(),
        })
    }

    /// Where a row with `columns` goes when it is assigned to `targets`.
    pub fn row_places(&mut self, targets: &[Name], columns: &[Column]) -> Checked<RowPlaces> {
        let record = match targets {
            [only] if self.is_record(only) => self.known_variable(only)?.0,
            _ => return Ok((targets.iter().map(|name| self.assignable(name)).collect::<Checked<_>>()?, None)),
        };
        if let Kind::Row(whole, _) = &self.variables[record].kind
            && whole.column.of == Type::record()
        {
            return Ok((whole.fields(&shape_of(columns)), None));
        }
        let Kind::Record { slot, shapes, .. } = &mut self.variables[record].kind else {
            self.assignable(&targets[0])?;
            return Ok((self.fields(record)?.to_vec(), None));
        };
        if shapes.len() == SHAPES_MAX {
            return Err(too_complex());
        }
        // A shape is checked when a field is read, so one without fields would pass for any other.
        if shapes.iter().any(|shape| shape.is_empty() != columns.is_empty()) {
            return Err(several_shapes(&targets[0].name));
        }
        let (slot, mut shapes) = (*slot, std::mem::take(shapes));
        let known = shapes.iter().position(|shape| shape.iter().map(|place| &place.column).eq(columns));
        let shape = known.unwrap_or_else(|| {
            shapes.push(columns.iter().map(|column| self.place(&column.name, column.of, column.modifier)).collect());
            shapes.len() - 1
        });
        let places = shapes[shape].clone();
        self.variables[record].kind = Kind::Record { slot, shapes, current: Some(shape) };
        Ok((places, Some((slot, shape as i64))))
    }

    fn find_variable<'name>(&self, name: &'name Name) -> Option<(usize, Option<&'name str>)> {
        self.variables.iter().enumerate().rev().find_map(|(index, variable)| match &name.qualifier {
            None => (variable.name == name.name).then_some((index, None)),
            Some(record) if variable.is_record_called(record) => Some((index, Some(name.name.as_str()))),
            label => (variable.label == *label && variable.name == name.name).then_some((index, None)),
        })
    }

    fn place_in(&self, index: usize, field: Option<&str>) -> Checked<&Place> {
        let Variable { name, kind, .. } = &self.variables[index];
        match (kind, field) {
            (Kind::Scalar(place), _) | (Kind::Row(place, _), None) => Ok(place),
            (_, None) => {
                Err(unsupported(format!("this use of the record \"{name}\""), "Declare it with a composite type."))
            }
            (_, Some(field)) if let Some(at) = field.strip_prefix(BY_PLACE).and_then(|at| at.parse::<usize>().ok()) => {
                Ok(&self.fields(index)?[at])
            }
            (_, Some(field)) => (self.fields(index)?.iter().find(|place| place.column.name == field))
                .ok_or_else(|| fail(sqlstate::UNDEFINED_COLUMN, format!("record \"{name}\" has no field \"{field}\""))),
        }
    }

    fn fields(&self, index: usize) -> Checked<&[Place]> {
        match &self.variables[index].kind {
            Kind::Row(whole, fields) if !fields.is_empty() || whole.column.of != Type::record() => Ok(fields),
            Kind::Record { shapes, current: Some(shape), .. } => Ok(&shapes[*shape]),
            _ => Err(unassigned(&self.variables[index].name)),
        }
    }
}

/// The value in `place` if the record, given by its slot and name, has that shape, or `if_unset` while it has none.
fn guarded(place: &Place, (record, name): (Slot, &str), shape: usize, if_unset: Expr) -> Typed {
    let holds = |value: Expr| Expr::Same(Box::new([Expr::Slot(record), value]));
    let parts = vec![
        holds(Expr::Constant((shape as i64).into())),
        Expr::Slot(place.slot),
        holds(Expr::NULL),
        if_unset,
        Expr::Fail(several_shapes(name)),
    ];
    Typed { expr: Expr::Case(parts), ..place.value() }
}

/// The row that the record with this `slot` has, in whichever of its latest `shapes`.
fn whole_record(slot: Slot, shapes: &[Vec<Place>], name: &str) -> Typed {
    let holds = |value: Expr| Expr::Same(Box::new([Expr::Slot(slot), value]));
    let mut parts = vec![holds(Expr::NULL), Expr::NULL];
    for (number, places) in shapes.iter().enumerate().rev().take(OTHER_SHAPES_MAX) {
        let row = row_of(
            Type::record(),
            &shape_of(places.iter().map(|it| &it.column)),
            places.iter().map(|it| it.value().expr),
        );
        parts.extend([holds(Expr::Constant((number as i64).into())), row]);
    }
    parts.push(Expr::Fail(several_shapes(name)));
    Typed::new(Expr::Case(parts), Type::record())
}

fn several_shapes(record: &str) -> SqlError {
    unsupported(format!("using record \"{record}\" for rows of several shapes"), "Declare a record for each.")
}

fn unassigned(record: &str) -> SqlError {
    fail(sqlstate::OBJECT_NOT_IN_PREREQUISITE_STATE, format!("record \"{record}\" is not assigned yet")).with_hint(
        "A record's fields must come from the nearest assignment above their use, or from one of the same shape.",
    )
}
