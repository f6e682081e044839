//! Operators and functions on dates and on timestamps without a time zone. Where PostgreSQL's own form gives what the
//! form for `timestamptz` gives in UTC, the implicit cast to that stands in for it.

use super::Catalog;
use super::slots::{DATE, FLOAT, INT4, INTERVAL, NUMERIC, TEXT, TIMESTAMP, WALL_TIME};
use crate::numeric::Rounding;
use crate::time::require_calendar_field;
use crate::{Context, Result, SqlError, Timestamp, Type, Value, Volatility, sqlstate};

pub(super) fn register(catalog: &mut Catalog) {
    register_operators(catalog);
    catalog.add_impure("current_date", Volatility::Stable, DATE, |context, _| Ok(Value::Date(context.now.midnight())));
    catalog.add_impure("localtimestamp", Volatility::Stable, WALL_TIME, |context, _| Ok(Value::WallTime(context.now)));
    catalog.add("date", &[TIMESTAMP], DATE, |_, a| Ok(Value::Date(a[0].timestamp()?.midnight())));
    catalog.add("date", &[TEXT], DATE, |_, a| Timestamp::read(a[0].str()?, Type::Date).map(Value::Date));
    catalog.add("age", &[WALL_TIME, WALL_TIME], INTERVAL, |_, a| Ok(a[0].timestamp()?.age(a[1].timestamp()?)?.into()));
    catalog.add_with(
        "age",
        &[TIMESTAMP],
        INTERVAL,
        |context, a| Ok(context.now.midnight().age(a[0].timestamp()?)?.into()),
        |signature| {
            signature.payload.volatility = Volatility::Stable;
        },
    );
    catalog.add("to_date", &[TEXT, TEXT], DATE, |_, a| {
        Ok(Value::Date(Timestamp::scan(a[0].str()?, a[1].str()?)?.0.midnight()))
    });
    catalog.add("to_timestamp", &[TEXT, TEXT], TIMESTAMP, |_, a| {
        let (shown, offset) = Timestamp::scan(a[0].str()?, a[1].str()?)?;
        Ok(Timestamp::checked(i128::from(shown.0) - i128::from(offset))?.into())
    });
    catalog.add("date_trunc", &[TEXT, TIMESTAMP, TEXT], TIMESTAMP, |_, a| {
        Ok(a[1].timestamp()?.truncate_in(a[0].str()?, a[2].str()?)?.into())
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
        a[1].timestamp()?.wall_time(a[0].str()?).map(Value::WallTime)
    });
    catalog.add("timezone", &[TEXT, WALL_TIME], TIMESTAMP, |_, a| Ok(a[1].timestamp()?.moment(a[0].str()?)?.into()));
    catalog.add("date_trunc", &[TEXT, WALL_TIME], WALL_TIME, |_, a| {
        a[1].timestamp()?.truncate(a[0].str()?).map(Value::WallTime)
    });
    catalog.add("date_bin", &[INTERVAL, WALL_TIME, WALL_TIME], WALL_TIME, |_, a| {
        a[1].timestamp()?.bin(a[0].interval()?, a[2].timestamp()?).map(Value::WallTime)
    });
    catalog.add("to_char", &[WALL_TIME, TEXT], TEXT, |_, a| Ok(a[0].timestamp()?.format(a[1].str()?, "")?.into()));
    catalog.add("extract", &[TEXT, DATE], NUMERIC, extract_from_date);
    catalog.add("extract", &[TEXT, WALL_TIME], NUMERIC, |_, a| {
        if a[0].str()?.to_ascii_lowercase().starts_with("timezone") {
            require_calendar_field(a[0].str()?, Type::Timestamp)?;
        }
        Ok(a[1].timestamp()?.extract(a[0].str()?)?.into())
    });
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

/// A date has no clock, so its fields are whole numbers.
fn extract_from_date(_: &mut Context, a: &[Value]) -> Result<Value> {
    let field = a[0].str()?;
    require_calendar_field(field, Type::Date)?;
    let number = a[1].timestamp()?.extract(field)?;
    Ok(number.map(|number| number.round(0, Rounding::Down)).transpose()?.into())
}
