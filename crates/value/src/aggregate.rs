//! Aggregate functions. DISTINCT, ORDER BY and FILTER are the caller's: it chooses which rows to add, and in what order.

use crate::builtin::slots::{
    BOOL, BPCHAR, BYTEA, DATE, FLOAT, INET, INT2, INT4, INT8, INTERVAL, JSON, JSONB, NUMERIC, OID, REAL, TEXT, TIME,
    TIMESTAMP, WALL_TIME,
};
use crate::builtin::{add_floats, narrowed};
use crate::json::{self, Layout};
use crate::overload::{Signature, Slot, choose};
use crate::resolve::function_error;
use crate::value::check_size;
use crate::{BuiltinForm, Numeric, Result, SqlError, Type, Value};

const NAMES: &str = "count sum avg min max bool_and every bool_or array_agg string_agg bit_and bit_or bit_xor json_agg jsonb_agg \
    json_object_agg jsonb_object_agg variance var_samp var_pop stddev stddev_samp stddev_pop tidemark_json_agg_of_rows";

/// A resolved aggregate.
#[derive(Clone, Debug)]
pub struct Aggregate {
    /// What to cast each argument to, implicitly.
    pub arguments: Vec<Type>,
    pub result: Type,
    kind: Kind,
}

/// One group's state.
#[derive(Clone, Debug)]
pub struct Accumulator {
    kind: Kind,
    result: Type,
    /// The rows that were not left out for being NULL.
    count: i64,
    /// The sum or extreme of those, unless they are integers being summed.
    so_far: Value,
    /// No table has enough rows to overflow this.
    integer_sum: i128,
    /// Apart, since there may be millions of groups, and most aggregates need none of it.
    more: Option<Box<More>>,
}

#[derive(Clone, Debug, Default)]
struct More {
    /// For a variance: the sum of the squares of numerics, or of the squared deviations of floats.
    squares: Value,
    collected: Vec<Value>,
    collected_bytes: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Kind {
    Count,
    Sum,
    Average,
    Least,
    Greatest,
    Collect,
    /// Into an array that no client sees, so it may be empty, and of any size.
    Gather,
    Join,
    BitAnd,
    BitOr,
    BitXor,
    /// With whether the elements are rows, which get a line each.
    JsonArray(bool),
    JsonObject,
    Spread {
        of_sample: bool,
        is_root: bool,
    },
}

pub fn is_aggregate(name: &str) -> bool {
    !signatures(name).is_empty()
}

/// `count(*)` is `count` with no arguments.
pub fn resolve_aggregate(name: &str, types: &[Type]) -> Result<Aggregate> {
    let signatures = signatures(name);
    let signature = choose(&signatures, types).map_err(|miss| function_error(name, types, miss))?;
    let (arguments, result) = signature.bind(types)?;
    let kind = match signature.payload {
        Kind::JsonArray(_) if result == Type::Json && arguments[0].is_row() => Kind::JsonArray(true),
        kind => kind,
    };
    Ok(Aggregate { arguments, result, kind })
}

impl Aggregate {
    /// See [`crate::OrderedSet::gatherer`].
    pub(crate) fn gathering(of: Type) -> Self {
        Self { arguments: vec![of], result: of, kind: Kind::Gather }
    }

    /// Whether its memory grows with every row, as that of `array_agg` does.
    pub fn keeps_its_input(&self) -> bool {
        matches!(self.kind, Kind::Collect | Kind::Gather | Kind::Join | Kind::JsonArray(_) | Kind::JsonObject)
    }

    /// Whether [`Accumulator::merge`] gives just what adding the rows one by one would. With floats the order of the sums matters.
    pub fn may_merge(&self) -> bool {
        match self.kind {
            Kind::Sum | Kind::Average => self.arguments[0].is_integer() || self.arguments[0] == Type::Numeric,
            kind => {
                matches!(kind, Kind::Count | Kind::Least | Kind::Greatest | Kind::BitAnd | Kind::BitOr | Kind::BitXor)
            }
        }
    }

    pub fn start(&self) -> Accumulator {
        Accumulator { kind: self.kind, result: self.result, count: 0, so_far: Value::Null, integer_sum: 0, more: None }
    }
}

impl Accumulator {
    /// The memory of the sums or the extreme that it has so far, beyond its own size.
    #[inline]
    pub fn running_bytes(&self) -> usize {
        self.so_far.footprint() - size_of::<Value>()
            + self.more.as_ref().map_or(0, |more| size_of::<More>() + more.squares.footprint())
    }

    /// Takes one row's arguments, NULL or not; none for `count(*)`.
    pub fn add(&mut self, arguments: &[Value]) -> Result<()> {
        let value = arguments.first().unwrap_or(&Value::Bool(true));
        if value.is_null() && self.kind == Kind::JsonObject {
            return Err(SqlError::invalid_parameter("field name must not be null"));
        }
        if value.is_null() && !matches!(self.kind, Kind::Collect | Kind::JsonArray(_)) {
            return Ok(());
        }
        self.count += 1;
        match (self.kind, value) {
            (Kind::Count, _) => {}
            (Kind::Sum | Kind::Average, Value::Int(number)) => self.integer_sum += i128::from(*number),
            (Kind::Collect | Kind::JsonArray(_) | Kind::JsonObject, _) => {
                arguments.iter().try_for_each(|each| self.collect(each))?
            }
            (Kind::Gather, _) => self.more.get_or_insert_default().collected.push(value.clone()),
            (Kind::Spread { .. }, _) => self.add_to_spread(value)?,
            (Kind::Join, _) => {
                if self.count > 1 && !arguments[1].is_null() {
                    self.collect(&arguments[1])?;
                }
                self.collect(value)?;
            }
            _ if self.count == 1 => self.so_far = value.clone(),
            (Kind::Least, _) if *value > self.so_far => {}
            (Kind::Greatest, _) if *value < self.so_far => {}
            // Of equal values PostgreSQL keeps the last, except for this type.
            (Kind::Least | Kind::Greatest, Value::Padded(_)) if *value == self.so_far => {}
            (Kind::Least | Kind::Greatest, _) => self.so_far = value.clone(),
            (Kind::BitAnd, _) => self.so_far = (self.so_far.int()? & value.int()?).into(),
            (Kind::BitOr, _) => self.so_far = (self.so_far.int()? | value.int()?).into(),
            (Kind::BitXor, _) => self.so_far = (self.so_far.int()? ^ value.int()?).into(),
            (_, Value::Real(number)) => self.so_far = narrowed(self.so_far.float()? + f64::from(*number))?,
            (_, Value::Numeric(number)) => self.so_far = self.so_far.numeric()?.add(number)?.into(),
            (_, Value::Interval(interval)) => self.so_far = self.so_far.interval()?.add(*interval)?.into(),
            _ => self.so_far = add_floats(self.so_far.float()?, value.float()?)?,
        }
        Ok(())
    }

    /// Takes in the rows of a `later` one. See [`Aggregate::may_merge`].
    pub fn merge(&mut self, later: &Self) -> Result<()> {
        let count = self.count + later.count;
        self.add(std::slice::from_ref(&later.so_far))?;
        (self.count, self.integer_sum) = (count, self.integer_sum + later.integer_sum);
        Ok(())
    }

    pub fn finish(mut self) -> Result<Value> {
        let More { squares, collected, .. } = self.more.take().map(|more| *more).unwrap_or_default();
        let parts = collected.iter();
        Ok(match self.kind {
            Kind::Count => Value::Int(self.count),
            Kind::Gather => collected.into(),
            _ if self.count == 0 => Value::Null,
            Kind::Least | Kind::Greatest | Kind::BitAnd | Kind::BitOr | Kind::BitXor => self.so_far,
            Kind::JsonArray(has_rows) => {
                let has_arrays = collected.iter().any(|element| element.as_array().is_some());
                json::array_of(self.result, if has_arrays || has_rows { ", \n " } else { ", " }, &collected)?
            }
            Kind::JsonObject => json::object_of(self.result, Layout::AGGREGATED, &collected)?,
            Kind::Spread { of_sample, is_root } => self.spread(&squares, self.count - i64::from(of_sample), is_root)?,
            Kind::Collect => collected.into(),
            Kind::Join if self.result == Type::Text => parts.map(Value::str).collect::<Result<String>>()?.into(),
            Kind::Join => parts.map(Value::bytes).collect::<Result<Vec<_>>>()?.concat().into(),
            Kind::Sum => self.sum()?,
            Kind::Average => match self.sum()? {
                Value::Numeric(sum) => sum.divide(&self.count.into())?.into(),
                Value::Interval(sum) => sum.scale(|field| field / self.count as f64)?.into(),
                sum => Value::Float(sum.float()? / self.count as f64),
            },
        })
    }

    fn sum(&self) -> Result<Value> {
        if !self.so_far.is_null() {
            return Ok(self.so_far.clone());
        }
        let sum = Numeric::scaled(self.integer_sum, 0)?;
        Ok(if self.result == Type::Int8 { sum.to_int(Type::Int8)?.into() } else { sum.into() })
    }

    /// Floats are summed as Youngs and Cramer do, which loses fewer digits than summing squares, and is PostgreSQL's way.
    fn add_to_spread(&mut self, value: &Value) -> Result<()> {
        let More { squares, .. } = &mut **self.more.get_or_insert_default();
        (self.so_far, *squares) = match value {
            Value::Float(number) if self.count == 1 => (value.clone(), (number * 0.0).abs().into()),
            Value::Float(number) => {
                let (sum, count) = (add_floats(self.so_far.float()?, *number)?, self.count as f64);
                let deviation = number * count - sum.float()?;
                (sum, add_floats(squares.float()?, deviation * deviation / (count * (count - 1.0)))?)
            }
            _ => {
                let number = value.as_int().map_or_else(|| value.numeric().cloned(), |number| Ok(number.into()))?;
                let square = number.multiply(&number)?;
                match self.count {
                    1 => (number.into(), square.into()),
                    _ => (self.so_far.numeric()?.add(&number)?.into(), squares.numeric()?.add(&square)?.into()),
                }
            }
        };
        Ok(())
    }

    fn spread(&self, squares: &Value, degrees_of_freedom: i64, is_root: bool) -> Result<Value> {
        if degrees_of_freedom == 0 {
            return Ok(Value::Null);
        }
        if let Value::Float(squares) = *squares {
            let variance = squares / degrees_of_freedom as f64;
            return Ok(if is_root { variance.sqrt() } else { variance }.into());
        }
        let (count, sum) = (Numeric::from(self.count), self.so_far.numeric()?);
        let excess = count.multiply(squares.numeric()?)?.subtract(&sum.multiply(sum)?)?;
        if excess.outline() <= 0.0 {
            return Ok(Numeric::from(0).into());
        }
        let variance = excess.divide(&count.multiply(&degrees_of_freedom.into())?)?;
        Ok(if is_root { variance.sqrt_at(variance.scale())? } else { variance }.into())
    }

    fn collect(&mut self, value: &Value) -> Result<()> {
        let more = self.more.get_or_insert_default();
        more.collected_bytes += value.footprint();
        check_size(more.collected_bytes)?;
        more.collected.push(value.clone());
        Ok(())
    }
}

pub(crate) fn forms() -> impl Iterator<Item = BuiltinForm> {
    NAMES.split(' ').flat_map(|name| {
        let examples: Vec<_> = signatures(name).iter().flat_map(Signature::examples).collect();
        examples.into_iter().map(move |arguments| BuiltinForm { name, arguments })
    })
}

fn signatures(name: &str) -> Vec<Signature<Kind>> {
    if !NAMES.split(' ').any(|known| known == name) {
        return Vec::new();
    }
    let alike = |kind, slots: &[Slot]| slots.iter().map(|&slot| Signature::new(&[slot], slot, kind)).collect();
    let totals = |kind, of_small_integers| {
        let mut all: Vec<_> = alike(kind, &[NUMERIC, FLOAT, INTERVAL]);
        all.extend([INT2, INT4].map(|slot| Signature::new(&[slot], of_small_integers, kind)));
        all.push(Signature::new(&[INT8], NUMERIC, kind));
        all
    };
    let ordered = [
        INT2,
        INT4,
        INT8,
        NUMERIC,
        REAL,
        FLOAT,
        OID,
        TEXT,
        BPCHAR,
        INET,
        DATE,
        TIME,
        WALL_TIME,
        TIMESTAMP,
        INTERVAL,
        Slot::SameArray,
        Slot::SameEnum,
    ];
    match name {
        "count" => vec![Signature::new(&[], INT8, Kind::Count), Signature::new(&[Slot::Any], INT8, Kind::Count)],
        "sum" => totals(Kind::Sum, INT8).into_iter().chain([Signature::new(&[REAL], REAL, Kind::Sum)]).collect(),
        "avg" => totals(Kind::Average, NUMERIC),
        "min" => alike(Kind::Least, &ordered),
        "max" => alike(Kind::Greatest, &ordered),
        "bool_and" | "every" => alike(Kind::Least, &[BOOL]),
        "bool_or" => alike(Kind::Greatest, &[BOOL]),
        "array_agg" => vec![Signature::new(&[Slot::CommonElement], Slot::CommonArray, Kind::Collect)],
        "string_agg" => [TEXT, BYTEA].map(|slot| Signature::new(&[slot, slot], slot, Kind::Join)).into(),
        "bit_and" => alike(Kind::BitAnd, &[INT2, INT4, INT8]),
        "bit_or" => alike(Kind::BitOr, &[INT2, INT4, INT8]),
        "bit_xor" => alike(Kind::BitXor, &[INT2, INT4, INT8]),
        "json_agg" => vec![Signature::new(&[Slot::Any], JSON, Kind::JsonArray(false))],
        "tidemark_json_agg_of_rows" => vec![Signature::new(&[JSON], JSON, Kind::JsonArray(true))],
        "jsonb_agg" => vec![Signature::new(&[Slot::Any], JSONB, Kind::JsonArray(false))],
        "json_object_agg" => vec![Signature::new(&[Slot::Any, Slot::Any], JSON, Kind::JsonObject)],
        "jsonb_object_agg" => vec![Signature::new(&[Slot::Any, Slot::Any], JSONB, Kind::JsonObject)],
        _ => {
            let kind = Kind::Spread { of_sample: !name.ends_with("_pop"), is_root: name.starts_with("stddev") };
            let exact = [INT2, INT4, INT8, NUMERIC].map(|slot| Signature::new(&[slot], NUMERIC, kind));
            exact.into_iter().chain([Signature::new(&[FLOAT], FLOAT, kind)]).collect()
        }
    }
}
