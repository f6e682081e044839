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
    /// For a variance: the sum of the squares of numerics, or of the squared deviations of floats.
    squares: Value,
    /// No table has enough rows to overflow this.
    integer_sum: i128,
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
    Join,
    BitAnd,
    BitOr,
    BitXor,
    /// With what comes between the elements, which for rows includes a line break.
    JsonArray(&'static str),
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
    Ok(Aggregate { arguments, result, kind: signature.payload })
}

impl Aggregate {
    /// Whether its memory grows with every row, as that of `array_agg` does.
    pub fn keeps_its_input(&self) -> bool {
        matches!(self.kind, Kind::Collect | Kind::Join | Kind::JsonArray(_) | Kind::JsonObject)
    }

    pub fn start(&self) -> Accumulator {
        Accumulator {
            kind: self.kind,
            result: self.result,
            count: 0,
            so_far: Value::Null,
            squares: Value::Null,
            integer_sum: 0,
            collected: Vec::new(),
            collected_bytes: 0,
        }
    }
}

impl Accumulator {
    /// The memory of the sums or the extreme that it has so far, beyond its own size.
    #[inline]
    pub fn running_bytes(&self) -> usize {
        self.so_far.footprint() + self.squares.footprint() - 2 * size_of::<Value>()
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

    pub fn finish(self) -> Result<Value> {
        let parts = self.collected.iter();
        Ok(match self.kind {
            Kind::Count => Value::Int(self.count),
            _ if self.count == 0 => Value::Null,
            Kind::Least | Kind::Greatest | Kind::BitAnd | Kind::BitOr | Kind::BitXor => self.so_far,
            Kind::JsonArray(comma) => {
                let has_arrays = self.collected.iter().any(|element| element.as_array().is_some());
                json::array_of(self.result, if has_arrays { ", \n " } else { comma }, &self.collected)?
            }
            Kind::JsonObject => json::object_of(self.result, Layout::AGGREGATED, &self.collected)?,
            Kind::Spread { of_sample, is_root } => self.spread(self.count - i64::from(of_sample), is_root)?,
            Kind::Collect => self.collected.into(),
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
        (self.so_far, self.squares) = match value {
            Value::Float(number) if self.count == 1 => (value.clone(), (number * 0.0).abs().into()),
            Value::Float(number) => {
                let (sum, count) = (add_floats(self.so_far.float()?, *number)?, self.count as f64);
                let deviation = number * count - sum.float()?;
                (sum, add_floats(self.squares.float()?, deviation * deviation / (count * (count - 1.0)))?)
            }
            _ => {
                let number = value.as_int().map_or_else(|| value.numeric().cloned(), |number| Ok(number.into()))?;
                let square = number.multiply(&number)?;
                match self.count {
                    1 => (number.into(), square.into()),
                    _ => (self.so_far.numeric()?.add(&number)?.into(), self.squares.numeric()?.add(&square)?.into()),
                }
            }
        };
        Ok(())
    }

    fn spread(&self, degrees_of_freedom: i64, is_root: bool) -> Result<Value> {
        if degrees_of_freedom == 0 {
            return Ok(Value::Null);
        }
        if let Value::Float(squares) = self.squares {
            let variance = squares / degrees_of_freedom as f64;
            return Ok(if is_root { variance.sqrt() } else { variance }.into());
        }
        let (count, sum) = (Numeric::from(self.count), self.so_far.numeric()?);
        let excess = count.multiply(self.squares.numeric()?)?.subtract(&sum.multiply(sum)?)?;
        if excess.outline() <= 0.0 {
            return Ok(Numeric::from(0).into());
        }
        let variance = excess.divide(&count.multiply(&degrees_of_freedom.into())?)?;
        Ok(if is_root { variance.sqrt_at(variance.scale())? } else { variance }.into())
    }

    fn collect(&mut self, value: &Value) -> Result<()> {
        self.collected_bytes += value.footprint();
        check_size(self.collected_bytes)?;
        self.collected.push(value.clone());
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
        "json_agg" => vec![Signature::new(&[Slot::Any], JSON, Kind::JsonArray(", "))],
        "tidemark_json_agg_of_rows" => vec![Signature::new(&[JSON], JSON, Kind::JsonArray(", \n "))],
        "jsonb_agg" => vec![Signature::new(&[Slot::Any], JSONB, Kind::JsonArray(", "))],
        "json_object_agg" => vec![Signature::new(&[Slot::Any, Slot::Any], JSON, Kind::JsonObject)],
        "jsonb_object_agg" => vec![Signature::new(&[Slot::Any, Slot::Any], JSONB, Kind::JsonObject)],
        _ => {
            let kind = Kind::Spread { of_sample: !name.ends_with("_pop"), is_root: name.starts_with("stddev") };
            let exact = [INT2, INT4, INT8, NUMERIC].map(|slot| Signature::new(&[slot], NUMERIC, kind));
            exact.into_iter().chain([Signature::new(&[FLOAT], FLOAT, kind)]).collect()
        }
    }
}
