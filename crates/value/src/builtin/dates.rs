//! Operators and functions on dates and on timestamps without a time zone, and between those and moments.

use super::Catalog;
use super::slots::{DATE, FLOAT, INT4, INTERVAL, NUMERIC, TEXT, TIMESTAMP, WALL_TIME};
use crate::cast::wall_time;
use crate::numeric::Rounding;
use crate::time::{SECOND, require_calendar_field};
use crate::{Cast, Context, Result, SqlError, Timestamp, Type, Value, Volatility, Zone, sqlstate};

pub(super) fn register(catalog: &mut Catalog) {
    register_operators(catalog);
    catalog.add_impure("current_date", Volatility::Stable, DATE, |context, _| {
        Ok(Value::Date(context.now.local()?.midnight()))
    });
    catalog.add_impure("localtimestamp", Volatility::Stable, WALL_TIME, |context, _| {
        context.now.local().map(Value::WallTime)
    });
    for slot in [TIMESTAMP, WALL_TIME, DATE] {
        catalog.add("date", &[slot], DATE, |_, a| Ok(Value::Date(wall_time(&a[0])?.midnight())));
    }
    catalog.add("date", &[TEXT], DATE, |_, a| Timestamp::read(a[0].str()?, Type::Date).map(Value::Date));
    catalog.add("age", &[WALL_TIME, WALL_TIME], INTERVAL, |_, a| {
        Ok(a[0].timestamp()?.age(a[1].timestamp()?, &Zone::UTC)?.into())
    });
    for slot in [TIMESTAMP, WALL_TIME] {
        catalog.add_with("age", &[slot], INTERVAL, age, |signature| signature.payload.volatility = Volatility::Stable);
    }
    catalog.add("to_date", &[TEXT, TEXT], DATE, |_, a| {
        Ok(Value::Date(Timestamp::scan(a[0].str()?, a[1].str()?)?.0.midnight()))
    });
    catalog.add("to_timestamp", &[TEXT, TEXT], TIMESTAMP, |_, a| {
        let (shown, offset) = Timestamp::scan(a[0].str()?, a[1].str()?)?;
        Ok(shown.shifted(-offset.unwrap_or_else(|| Zone::in_force().offset_showing(shown)))?.into())
    });
    catalog.add("date_trunc", &[TEXT, TIMESTAMP, TEXT], TIMESTAMP, |_, a| {
        Ok(a[1].timestamp()?.truncate_in(a[0].str()?, &Zone::named(a[2].str()?)?)?.into())
    });
    catalog.add("make_date", &[INT4, INT4, INT4], DATE, |_, a| {
        Timestamp::make([a[0].int()?, a[1].int()?, a[2].int()?, 0, 0], 0.0, Type::Date).map(Value::Date)
    });
    catalog.add("make_timestamp", &[INT4, INT4, INT4, INT4, INT4, FLOAT], WALL_TIME, |_, a| {
        Timestamp::make(
            [a[0].int()?, a[1].int()?, a[2].int()?, a[3].int()?, a[4].int()?],
            a[5].float()?,
            Type::Timestamp,
        )
        .map(Value::WallTime)
    });
    catalog.add("timezone", &[TEXT, TIMESTAMP], WALL_TIME, |_, a| {
        a[1].timestamp()?.wall_time(&zone_for(a)?).map(Value::WallTime)
    });
    catalog.add("timezone", &[TEXT, WALL_TIME], TIMESTAMP, |_, a| Ok(a[1].timestamp()?.moment(&zone_for(a)?)?.into()));
    catalog.add("timezone", &[INTERVAL, TIMESTAMP], WALL_TIME, |_, a| {
        a[1].timestamp()?.shifted(offset_for(a)?).map(Value::WallTime)
    });
    catalog.add("timezone", &[INTERVAL, WALL_TIME], TIMESTAMP, |_, a| {
        Ok(a[1].timestamp()?.shifted(-offset_for(a)?)?.into())
    });
    catalog.add("date_trunc", &[TEXT, WALL_TIME], WALL_TIME, |_, a| {
        a[1].timestamp()?.truncate(a[0].str()?).map(Value::WallTime)
    });
    catalog.add("date_bin", &[INTERVAL, WALL_TIME, WALL_TIME], WALL_TIME, |_, a| {
        a[1].timestamp()?.bin(a[0].interval()?, a[2].timestamp()?).map(Value::WallTime)
    });
    catalog.add("to_char", &[WALL_TIME, TEXT], TEXT, |_, a| Ok(a[0].timestamp()?.format(a[1].str()?, None)?.into()));
    catalog.add("extract", &[TEXT, DATE], NUMERIC, extract_from_date);
    catalog.add("extract", &[TEXT, WALL_TIME], NUMERIC, extract_from_wall_time);
    for slot in [DATE, WALL_TIME] {
        catalog.add("date_part", &[TEXT, slot], FLOAT, |context, a| {
            Cast::explicit(Type::Numeric, Type::Float8)?.apply(extract_from_wall_time(context, a)?)
        });
    }
}

fn register_operators(catalog: &mut Catalog) {
    catalog.add("+", &[DATE, INT4], DATE, |_, a| a[0].timestamp()?.add_days(a[1].int()?).map(Value::Date));
    catalog.add("+", &[INT4, DATE], DATE, |_, a| a[1].timestamp()?.add_days(a[0].int()?).map(Value::Date));
    catalog.add("-", &[DATE, INT4], DATE, |_, a| a[0].timestamp()?.add_days(-a[1].int()?).map(Value::Date));
    catalog.add("-", &[DATE, DATE], INT4, |_, a| match (a[0].timestamp()?, a[1].timestamp()?) {
        (later, earlier) if later.is_finite() && earlier.is_finite() => Ok((later.days() - earlier.days()).into()),
        _ => Err(SqlError::new(sqlstate::DATETIME_FIELD_OVERFLOW, "cannot subtract infinite dates")),
    });
    catalog.add("-", &[WALL_TIME, WALL_TIME], INTERVAL, |_, a| Ok(a[0].timestamp()?.since(a[1].timestamp()?)?.into()));
    for slot in [DATE, WALL_TIME] {
        catalog.add("+", &[slot, INTERVAL], WALL_TIME, |_, a| {
            a[0].timestamp()?.add(a[1].interval()?).map(Value::WallTime)
        });
        catalog.add("+", &[INTERVAL, slot], WALL_TIME, |_, a| {
            a[1].timestamp()?.add(a[0].interval()?).map(Value::WallTime)
        });
        catalog.add("-", &[slot, INTERVAL], WALL_TIME, |_, a| {
            a[0].timestamp()?.add(a[1].interval()?.negate()?).map(Value::WallTime)
        });
    }
}

/// The zone of `AT TIME ZONE`. An infinite time needs none.
fn zone_for(a: &[Value]) -> Result<Zone> {
    if a[1].timestamp()?.is_finite() { Zone::named(a[0].str()?) } else { Ok(Zone::UTC) }
}

/// The same for an interval, as microseconds east.
fn offset_for(a: &[Value]) -> Result<i64> {
    let span = a[0].interval()?;
    if (span.months != 0 || span.days != 0) && a[1].timestamp()?.is_finite() {
        let message = format!("interval time zone \"{span}\" must not include months or days");
        return Err(SqlError::invalid_parameter(message));
    }
    Ok(span.micros / SECOND * SECOND)
}

/// Counts from the start of today.
fn age(context: &mut Context, a: &[Value]) -> Result<Value> {
    let zone = if matches!(a[0], Value::Timestamp(_)) { Zone::in_force() } else { Zone::UTC };
    Ok(context.now.local()?.midnight().moment(&zone)?.age(a[0].timestamp()?, &zone)?.into())
}

fn extract_from_wall_time(_: &mut Context, a: &[Value]) -> Result<Value> {
    if a[0].str()?.to_ascii_lowercase().starts_with("timezone") {
        require_calendar_field(a[0].str()?, Type::Timestamp)?;
    }
    Ok(a[1].timestamp()?.extract(a[0].str()?, &Zone::UTC)?.into())
}

/// A date has no clock, so its fields are whole numbers.
fn extract_from_date(_: &mut Context, a: &[Value]) -> Result<Value> {
    let field = a[0].str()?;
    require_calendar_field(field, Type::Date)?;
    let number = a[1].timestamp()?.extract(field, &Zone::UTC)?;
    Ok(number.map(|number| number.round(0, Rounding::Down)).transpose()?.into())
}
