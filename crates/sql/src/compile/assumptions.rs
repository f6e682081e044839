//! Notes which settings a statement's result depends on.
//!
//! Intervals become text only in the default style, so a statement that does that is refused under another. A cursor's rows are
//! computed when it is declared, so one that goes by the time zone is refused once that has changed.

use tidemark_value::Modifier;
use tidemark_value::{Timestamp, Type, Value};

use super::{Compiler, Typed};
use crate::plan::Expr;

/// The built-in functions that read or make a `timestamptz` by the calendar of the session's zone, and those that take none.
const ON_CALENDAR: &str = "+ - age date date_part date_trunc extract make_timestamptz to_char";
const ON_LOCAL_CLOCK: &str = "current_date localtime localtimestamp";

impl Compiler<'_> {
    pub fn note_cast(&mut self, typed: &Typed, to: Type) {
        match (typed.of, typed.expr.as_constant()) {
            // The session looks at a parameter when it reads it.
            (_, Some(Value::Null)) | (Type::Unknown, None) => {}
            (Type::Unknown, Some(Value::Text(literal))) => {
                let is_local = has_moment(to) && (to != Type::Timestamptz || Timestamp::is_local_time(literal));
                self.unit.assumes.time_zone |= is_local && !self.in_stored_text;
                if is_local && !self.in_stored_text {
                    self.local_times.note(literal, to);
                }
                self.unit.literals.has_loose_name |=
                    matches!(scalar(to), Type::Regproc | Type::Regprocedure) || to.element() == Some(Type::Regclass);
            }
            (_, Some(Value::Text(literal))) if to == Type::Timestamptz && !Timestamp::is_local_time(literal) => {}
            (from, _) => self.note_conversion(from, to),
        }
    }

    /// For a cast of values that are not known yet.
    pub fn note_conversion(&mut self, from: Type, to: Type) {
        self.note_shown(&[from], to);
        self.unit.assumes.time_zone |=
            (scalar(from) == Type::Timestamptz) != (scalar(to) == Type::Timestamptz) || may_read_moment(from, to);
    }

    pub fn note_call(&mut self, name: &str, arguments: &[Expr], types: &[Type], result: Type) {
        if name != "to_char" {
            self.note_shown(types, result);
        }
        let is_among = |names: &str| names.split(' ').any(|other| other == name);
        let with_moment = types.contains(&Type::Timestamptz) || result == Type::Timestamptz;
        let is_fixed_span = |argument: &Expr| matches!(argument.as_constant(), Some(Value::Interval(span)) if span.months == 0 && span.days == 0);
        self.unit.assumes.time_zone |= match (name, arguments) {
            ("+" | "-", _) if !types.contains(&Type::Interval) || arguments.iter().any(is_fixed_span) => false,
            ("date_part" | "extract", [Expr::Constant(Value::Text(field)), _])
                if field.eq_ignore_ascii_case("epoch") =>
            {
                false
            }
            ("date_trunc", [_, _, _zone]) => false,
            ("to_timestamp", [_, _]) | ("age", [_]) => true,
            _ => is_among(ON_LOCAL_CLOCK) || with_moment && is_among(ON_CALENDAR),
        };
    }

    /// For a value of type `result` that is made from values of these `types`.
    pub fn note_shown(&mut self, types: &[Type], result: Type) {
        let is_text = matches!(scalar(result), Type::Text | Type::Varchar | Type::Bpchar | Type::Json | Type::Jsonb);
        let shows = |wanted| is_text && types.iter().any(|of| of.has_part(Modifier::None, &|part, _| part == wanted));
        self.unit.assumes.interval_style |= shows(Type::Interval);
        self.unit.assumes.time_zone |= shows(Type::Timestamptz);
    }
}

pub fn has_moment(of: Type) -> bool {
    of.has_part(Modifier::None, &|part, _| part == Type::Timestamptz)
}

/// A row of no type is converted by the fields that it turns out to have, and those may be local times.
pub fn may_read_moment(from: Type, to: Type) -> bool {
    scalar(from) == Type::record() && has_moment(to)
}

fn scalar(of: Type) -> Type {
    of.element().unwrap_or(of)
}
