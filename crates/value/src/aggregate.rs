//! Aggregate functions. DISTINCT, ORDER BY and FILTER are the caller's: it chooses which rows to add, and in what order.

use crate::builtin::add_floats;
use crate::builtin::slots::{
    BOOL, BYTEA, DATE, FLOAT, INT2, INT4, INT8, INTERVAL, NUMERIC, TEXT, TIMESTAMP, WALL_TIME,
};
use crate::overload::{Signature, Slot, choose};
use crate::resolve::function_error;
use crate::value::check_size;
use crate::{BuiltinForm, Numeric, Result, Type, Value};

const NAMES: [&str; 10] =
    ["count", "sum", "avg", "min", "max", "bool_and", "every", "bool_or", "array_agg", "string_agg"];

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
        matches!(self.kind, Kind::Collect | Kind::Join)
    }

    pub fn start(&self) -> Accumulator {
        Accumulator {
            kind: self.kind,
            result: self.result,
            count: 0,
            so_far: Value::Null,
            integer_sum: 0,
            collected: Vec::new(),
            collected_bytes: 0,
        }
    }
}

impl Accumulator {
    /// Takes one row's arguments, NULL or not; none for `count(*)`.
    pub fn add(&mut self, arguments: &[Value]) -> Result<()> {
        let value = arguments.first().unwrap_or(&Value::Bool(true));
        if value.is_null() && self.kind != Kind::Collect {
            return Ok(());
        }
        self.count += 1;
        match (self.kind, value) {
            (Kind::Count, _) => {}
            (Kind::Sum | Kind::Average, Value::Int(number)) => self.integer_sum += i128::from(*number),
            (Kind::Collect, _) => self.collect(value)?,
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
            Kind::Least | Kind::Greatest => self.so_far,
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

    fn collect(&mut self, value: &Value) -> Result<()> {
        self.collected_bytes += value.footprint();
        check_size(self.collected_bytes)?;
        self.collected.push(value.clone());
        Ok(())
    }
}

pub(crate) fn forms() -> impl Iterator<Item = BuiltinForm> {
    NAMES.into_iter().flat_map(|name| {
        let examples: Vec<_> = signatures(name).iter().flat_map(Signature::examples).collect();
        examples.into_iter().map(move |arguments| BuiltinForm { name, arguments })
    })
}

fn signatures(name: &str) -> Vec<Signature<Kind>> {
    if !NAMES.contains(&name) {
        return Vec::new();
    }
    let alike = |kind, slots: &[Slot]| slots.iter().map(|&slot| Signature::new(&[slot], slot, kind)).collect();
    let totals = |kind, of_small_integers| {
        let mut all: Vec<_> = alike(kind, &[NUMERIC, FLOAT, INTERVAL]);
        all.extend([INT2, INT4].map(|slot| Signature::new(&[slot], of_small_integers, kind)));
        all.push(Signature::new(&[INT8], NUMERIC, kind));
        all
    };
    let ordered = [INT2, INT4, INT8, NUMERIC, FLOAT, TEXT, DATE, WALL_TIME, TIMESTAMP, INTERVAL, Slot::SameArray];
    match name {
        "count" => vec![Signature::new(&[], INT8, Kind::Count), Signature::new(&[Slot::Any], INT8, Kind::Count)],
        "sum" => totals(Kind::Sum, INT8),
        "avg" => totals(Kind::Average, NUMERIC),
        "min" => alike(Kind::Least, &ordered),
        "max" => alike(Kind::Greatest, &ordered),
        "bool_and" | "every" => alike(Kind::Least, &[BOOL]),
        "bool_or" => alike(Kind::Greatest, &[BOOL]),
        "array_agg" => vec![Signature::new(&[Slot::CommonElement], Slot::CommonArray, Kind::Collect)],
        "string_agg" => [TEXT, BYTEA].map(|slot| Signature::new(&[slot, slot], slot, Kind::Join)).into(),
        _ => unreachable!("every name has signatures"),
    }
}
