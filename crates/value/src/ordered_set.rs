//! The aggregates that pick from a group's values in order: percentiles, and the mode.

use crate::{Aggregate, Cast, CastContext, Result, SqlError, Type, Value, sqlstate};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OrderedSet {
    /// Interpolates between two values.
    Continuous,
    Discrete,
    Mode,
}

impl OrderedSet {
    pub fn named(name: &str) -> Option<Self> {
        [Self::Continuous, Self::Discrete, Self::Mode].into_iter().find(|it| it.name() == name)
    }

    fn name(self) -> &'static str {
        match self {
            Self::Continuous => "percentile_cont",
            Self::Discrete => "percentile_disc",
            Self::Mode => "mode",
        }
    }

    /// The aggregate that gathers the values for [`Self::pick`], which were written with these types.
    pub fn gatherer(self, types: &[Type]) -> Result<Aggregate> {
        let &[written] = types else { return Err(self.missing()) };
        if self != Self::Continuous && written == Type::Unknown {
            let message = "could not determine polymorphic type because input has type unknown";
            return Err(SqlError::new(sqlstate::DATATYPE_MISMATCH, message));
        }
        let of =
            if self == Self::Continuous { first_fit(written, [Type::Float8, Type::Interval]) } else { Some(written) };
        of.map(Aggregate::gathering).ok_or_else(|| self.missing())
    }

    /// For arguments of these types: that of its fraction, or array of them, if it takes one. None if they do not fit.
    pub fn fractions(self, types: &[Type]) -> Option<Option<Type>> {
        match (self, types) {
            (Self::Mode, []) => Some(None),
            (Self::Continuous | Self::Discrete, &[written]) => {
                first_fit(written, [Type::Float8, Type::Float8.array().ok()?]).map(Some)
            }
            _ => None,
        }
    }

    pub fn missing(self) -> SqlError {
        SqlError::new(sqlstate::UNDEFINED_FUNCTION, format!("function {} does not take these arguments", self.name()))
    }

    /// None of the `sorted` values is NULL.
    pub fn pick(self, sorted: &[Value], fraction: Option<&Value>) -> Result<Value> {
        let Some(fraction) = fraction else {
            // Of equally common values, the first.
            let most_common = sorted.chunk_by(|one, other| one == other).rev().max_by_key(|run| run.len());
            return Ok(most_common.map_or(Value::Null, |run| run[0].clone()));
        };
        match fraction.as_array() {
            Some(_) if sorted.is_empty() => Ok(Value::Null),
            Some(all) => Ok(all.iter().map(|one| self.percentile(sorted, one)).collect::<Result<Vec<_>>>()?.into()),
            None => self.percentile(sorted, fraction),
        }
    }

    fn percentile(self, sorted: &[Value], written: &Value) -> Result<Value> {
        let &Value::Float(fraction) = written else { return Ok(Value::Null) };
        if !(0.0..=1.0).contains(&fraction) {
            let message = format!("percentile value {written} is not between 0 and 1");
            return Err(SqlError::new(sqlstate::NUMERIC_VALUE_OUT_OF_RANGE, message));
        }
        let Some(last) = sorted.len().checked_sub(1) else { return Ok(Value::Null) };
        if self == Self::Discrete {
            return Ok(sorted[((fraction * sorted.len() as f64).ceil() as usize).saturating_sub(1)].clone());
        }
        let place = fraction * last as f64;
        let (low, high, share) = (&sorted[place as usize], &sorted[place.ceil() as usize], place.fract());
        Ok(match (low, high) {
            _ if share == 0.0 => low.clone(),
            (Value::Interval(low), Value::Interval(high)) => {
                high.add(low.negate()?)?.scale(|field| field * share)?.add(*low)?.into()
            }
            _ => Value::Float(low.float()? + share * (high.float()? - low.float()?)),
        })
    }
}

fn first_fit(written: Type, candidates: [Type; 2]) -> Option<Type> {
    candidates.into_iter().find(|&to| Cast::resolve(written, to, CastContext::Implicit).is_some())
}
