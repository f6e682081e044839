//! Operators and functions on timestamps and intervals.

use super::Catalog;
use super::slots::{BOOL, FLOAT, INT4, INTERVAL, NUMERIC, TEXT, TIMESTAMP};
use crate::time::{DAY, HOUR, MINUTE, SECOND, out_of_range};
use crate::{Cast, Context, Interval, Result, SqlError, Timestamp, Type, Value, Volatility, Zone, sqlstate};

pub(super) fn register(catalog: &mut Catalog) {
    register_operators(catalog);
    catalog.add_impure("now transaction_timestamp", Volatility::Stable, TIMESTAMP, |context, _| Ok(context.now.into()));
    catalog.add_impure("statement_timestamp", Volatility::Stable, TIMESTAMP, |context, _| {
        Ok(context.statement_began.into())
    });
    catalog
        .add_impure("clock_timestamp", Volatility::Volatile, TIMESTAMP, |context, _| Ok(context.read_clock().into()));
    for slot in [TIMESTAMP, INTERVAL] {
        catalog.add("extract", &[TEXT, slot], NUMERIC, extract);
        catalog.add("date_part", &[TEXT, slot], FLOAT, |context, a| {
            Cast::explicit(Type::Numeric, Type::Float8)?.apply(extract(context, a)?)
        });
    }
    catalog.add("date_trunc", &[TEXT, TIMESTAMP], TIMESTAMP, |_, a| {
        Ok(a[1].timestamp()?.truncate_in(a[0].str()?, &Zone::in_force())?.into())
    });
    catalog.add("date_trunc", &[TEXT, INTERVAL], INTERVAL, |_, a| Ok(a[1].interval()?.truncate(a[0].str()?)?.into()));
    catalog.add("date_bin", &[INTERVAL, TIMESTAMP, TIMESTAMP], TIMESTAMP, |_, a| {
        Ok(a[1].timestamp()?.bin(a[0].interval()?, a[2].timestamp()?)?.into())
    });
    catalog.add("age", &[TIMESTAMP, TIMESTAMP], INTERVAL, |_, a| {
        Ok(a[0].timestamp()?.age(a[1].timestamp()?, &Zone::in_force())?.into())
    });
    catalog.add("isfinite", &[TIMESTAMP], BOOL, |_, a| Ok(a[0].timestamp()?.is_finite().into()));
    catalog.add("isfinite", &[INTERVAL], BOOL, |_, _| Ok(true.into()));
    catalog.add("to_char", &[TIMESTAMP, TEXT], TEXT, |_, a| {
        Ok(a[0].timestamp()?.format(a[1].str()?, Some(&Zone::in_force()))?.into())
    });
    catalog.add("to_char", &[INTERVAL, TEXT], TEXT, |_, a| Ok(a[0].interval()?.format(a[1].str()?)?.into()));
    catalog.add("to_timestamp", &[FLOAT], TIMESTAMP, from_epoch);
    catalog.add("make_timestamptz", &[INT4, INT4, INT4, INT4, INT4, FLOAT], TIMESTAMP, make_moment);
    catalog.add("make_timestamptz", &[INT4, INT4, INT4, INT4, INT4, FLOAT, TEXT], TIMESTAMP, make_moment);
    let parameters = [INT4, INT4, INT4, INT4, INT4, INT4, FLOAT];
    for count in 0..=parameters.len() {
        catalog.add("make_interval", &parameters[..count], INTERVAL, make_interval);
    }
    catalog.add("justify_interval", &[INTERVAL], INTERVAL, |_, a| {
        Ok(Interval::from_span(a[0].interval()?.span())?.into())
    });
    catalog.add("justify_hours", &[INTERVAL], INTERVAL, |_, a| {
        let interval = a[0].interval()?;
        let (span, day) = (Interval { months: 0, ..interval }.span(), i128::from(DAY));
        Ok(Interval::checked(interval.months.into(), span / day, span % day)?.into())
    });
    catalog.add("justify_days", &[INTERVAL], INTERVAL, |_, a| {
        let interval = a[0].interval()?;
        Ok(Interval { micros: interval.micros, ..Interval::from_span(Interval { micros: 0, ..interval }.span())? }
            .into())
    });
}

fn register_operators(catalog: &mut Catalog) {
    catalog.add("+", &[TIMESTAMP, INTERVAL], TIMESTAMP, |_, a| {
        Ok(a[0].timestamp()?.add_locally(a[1].interval()?)?.into())
    });
    catalog.add("+", &[INTERVAL, TIMESTAMP], TIMESTAMP, |_, a| {
        Ok(a[1].timestamp()?.add_locally(a[0].interval()?)?.into())
    });
    catalog.add("-", &[TIMESTAMP, INTERVAL], TIMESTAMP, |_, a| {
        Ok(a[0].timestamp()?.add_locally(a[1].interval()?.negate()?)?.into())
    });
    catalog.add("-", &[TIMESTAMP, TIMESTAMP], INTERVAL, |_, a| Ok(a[0].timestamp()?.since(a[1].timestamp()?)?.into()));
    catalog.add("+", &[INTERVAL, INTERVAL], INTERVAL, |_, a| Ok(a[0].interval()?.add(a[1].interval()?)?.into()));
    catalog.add("-", &[INTERVAL, INTERVAL], INTERVAL, |_, a| Ok(a[0].interval()?.subtract(a[1].interval()?)?.into()));
    catalog.add("-", &[INTERVAL], INTERVAL, |_, a| Ok(a[0].interval()?.negate()?.into()));
    catalog.add("*", &[INTERVAL, FLOAT], INTERVAL, |_, a| multiply(a[0].interval()?, a[1].float()?));
    catalog.add("*", &[FLOAT, INTERVAL], INTERVAL, |_, a| multiply(a[1].interval()?, a[0].float()?));
    catalog.add("/", &[INTERVAL, FLOAT], INTERVAL, |_, a| match a[1].float()? {
        0.0 => Err(SqlError::division_by_zero()),
        divisor => Ok(a[0].interval()?.scale(|field| field / divisor)?.into()),
    });
}

fn multiply(interval: Interval, factor: f64) -> Result<Value> {
    Ok(interval.scale(|field| field * factor)?.into())
}

fn extract(_: &mut Context, a: &[Value]) -> Result<Value> {
    match &a[1] {
        Value::Interval(interval) => Ok(interval.extract(a[0].str()?)?.into()),
        other => Ok(other.timestamp()?.extract(a[0].str()?, &Zone::in_force())?.into()),
    }
}

fn make_moment(_: &mut Context, a: &[Value]) -> Result<Value> {
    let fields = [a[0].int()?, a[1].int()?, a[2].int()?, a[3].int()?, a[4].int()?];
    let shown = Timestamp::make(fields, a[5].float()?, Type::Timestamptz)?;
    Ok(Value::Timestamp(match a.get(6).map(Value::str).transpose()? {
        None => shown.moment(&Zone::in_force()),
        // Here alone an offset counts east, as it does in a timestamp.
        Some(offset) if offset.starts_with(['+', '-']) => {
            shown.shifted(format!("2000-01-01 00:00{offset}").parse::<Timestamp>()?.0)
        }
        Some(name) if name.starts_with(|first: char| first.is_ascii_digit()) => {
            let message = format!("invalid input syntax for type numeric time zone: \"{name}\"");
            Err(SqlError::invalid_parameter(message))
        }
        Some(name) => shown.moment(&Zone::named(name)?),
    }?))
}

fn from_epoch(_: &mut Context, a: &[Value]) -> Result<Value> {
    let epoch = (Timestamp::from_unix_micros(0).0 / SECOND) as f64;
    Ok(Value::Timestamp(match a[0].float()? {
        f64::INFINITY => Timestamp::INFINITY,
        f64::NEG_INFINITY => Timestamp::NEGATIVE_INFINITY,
        seconds if seconds.is_nan() => {
            return Err(SqlError::new(sqlstate::DATETIME_FIELD_OVERFLOW, "timestamp cannot be NaN"));
        }
        seconds => Timestamp::checked(((seconds + epoch) * 1e6).round_ties_even() as i128)?,
    }))
}

/// Takes years, months, weeks, days, hours, minutes and seconds, of which those left out are zero.
fn make_interval(_: &mut Context, a: &[Value]) -> Result<Value> {
    let field = |index: usize| i128::from(a.get(index).and_then(Value::as_int).unwrap_or(0));
    let seconds = a.get(6).map_or(Ok(0.0), Value::float)?;
    if !seconds.is_finite() {
        return Err(out_of_range("interval"));
    }
    let clock = field(4) * i128::from(HOUR) + field(5) * i128::from(MINUTE);
    let micros = clock.saturating_add((seconds * 1e6).round_ties_even() as i128);
    Ok(Interval::checked(field(0) * 12 + field(1), field(2) * 7 + field(3), micros)?.into())
}
