//! What is known of the fields of values whose type is only `record`.
//!
//! A row that is selected as it is takes its shape along, from column to column. One that has been through anything else, such as
//! an array, has known fields only while all the statement's records are rows of temporary tables.

use std::collections::HashMap;

use tidemark_value::{Shape, Type};

use super::Typed;
use super::row_value::known_shape;
use crate::Column;
use crate::plan::{Expr, Slot};
use crate::syntax::tree::Expr as Written;

#[derive(Default)]
pub struct Records {
    in_slots: HashMap<Slot, Shape>,
    /// Those of the temporary tables whose whole rows have come up.
    shapes: Vec<Shape>,
    pub has_others: bool,
    /// How many expressions have given one.
    pub count: usize,
    /// How many times a field has been taken from one.
    pub fields_taken: usize,
}

/// How things stood before the step of a recursive query.
pub struct BeforeStep {
    shapes: usize,
    fields_taken: usize,
}

impl Records {
    /// For a value that may be a `record` of any shape.
    pub fn note_other(&mut self, of: Type) {
        self.has_others |= has_records(of);
    }

    pub fn note_temporary(&mut self, shape: Shape) {
        self.shapes.extend((!self.shapes.contains(&shape)).then_some(shape));
    }

    pub fn note_column(&mut self, slot: Slot, column: &Column) {
        self.in_slots.extend(column.shape.clone().map(|shape| (slot, shape)));
    }

    /// A built-in can only pass on a `record` that it was given. `earlier` is the [`Self::count`] from before the expression.
    pub fn note_expr(&mut self, written: &Written, of: Type, earlier: usize) {
        if !has_records(of) {
            return;
        }
        // A column was seen where it was computed.
        let is_column = matches!(written, Written::Name(_) | Written::Collated(_) | Written::Star(_));
        self.has_others |= !is_column && self.count == earlier;
        self.count += 1;
    }

    /// That of this very value.
    pub fn shape_of(&self, row: &Typed) -> Option<Shape> {
        match row.expr {
            Expr::Slot(slot) if row.of == Type::record() => self.in_slots.get(&slot).cloned(),
            _ => known_shape(row),
        }
    }

    /// All that a `record` can have, if that is known.
    pub fn known_shapes(&self) -> &[Shape] {
        if self.has_others { &[] } else { &self.shapes }
    }

    /// That of any value of this type, if it is `record` and only one can be meant.
    pub fn only_shape(&self, of: Type) -> Option<Shape> {
        if let [only] = self.known_shapes() { (of == Type::record()).then(|| only.clone()) } else { None }
    }

    pub fn before_step(&self) -> BeforeStep {
        BeforeStep { shapes: self.known_shapes().len(), fields_taken: self.fields_taken }
    }

    /// A step is compiled as if its rows were like the `first`. Whether that was right, or else made no difference.
    pub fn is_step_sound(&self, before: &BeforeStep, first: &[Column], later: &[Column]) -> bool {
        let is_alike = |(first, later): (&Column, &Column)| match first.shape {
            Some(_) => first.shape == later.shape,
            None => !has_records(first.of) || self.known_shapes().len() == before.shapes,
        };
        self.fields_taken == before.fields_taken || first.iter().zip(later).all(is_alike)
    }
}

fn has_records(of: Type) -> bool {
    of.element().unwrap_or(of) == Type::record()
}
