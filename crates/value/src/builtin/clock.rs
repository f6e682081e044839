//! Operators and functions on `time`, the time of day. Its arithmetic goes round the clock.

use super::Catalog;
use super::slots::{DATE, FLOAT, INT4, INTERVAL, NUMERIC, TEXT, TIME, WALL_TIME};
use crate::time::{DAY, extract_from_time};
use crate::{Cast, Interval, Result, Timestamp, Type, Value, Volatility};

pub(super) fn register(catalog: &mut Catalog) {
    catalog.add("+", &[TIME, INTERVAL], TIME, |_, a| later(&a[0], a[1].interval()?.micros % DAY));
    catalog.add("+", &[INTERVAL, TIME], TIME, |_, a| later(&a[1], a[0].interval()?.micros % DAY));
    catalog.add("-", &[TIME, INTERVAL], TIME, |_, a| later(&a[0], -(a[1].interval()?.micros % DAY)));
    catalog.add("-", &[TIME, TIME], INTERVAL, |_, a| Ok(lasting(a[0].time()? - a[1].time()?).into()));
    catalog
        .add("+", &[DATE, TIME], WALL_TIME, |_, a| a[0].timestamp()?.add(lasting(a[1].time()?)).map(Value::WallTime));
    catalog
        .add("+", &[TIME, DATE], WALL_TIME, |_, a| a[1].timestamp()?.add(lasting(a[0].time()?)).map(Value::WallTime));
    catalog.add_impure("localtime", Volatility::Stable, TIME, |context, _| {
        Ok(Value::Time(context.now.local()?.time_of_day()))
    });
    catalog.add("make_time", &[INT4, INT4, FLOAT], TIME, |_, a| {
        Ok(Value::Time(Timestamp::make([2000, 1, 1, a[0].int()?, a[1].int()?], a[2].float()?, Type::Time)?.0))
    });
    catalog.add("extract", &[TEXT, TIME], NUMERIC, |_, a| Ok(extract_from_time(a[1].time()?, a[0].str()?)?.into()));
    catalog.add("date_part", &[TEXT, TIME], FLOAT, |_, a| {
        Cast::explicit(Type::Numeric, Type::Float8)?.apply(extract_from_time(a[1].time()?, a[0].str()?)?.into())
    });
}

fn later(time: &Value, micros: i64) -> Result<Value> {
    Ok(Value::Time((time.time()? + micros).rem_euclid(DAY)))
}

fn lasting(micros: i64) -> Interval {
    Interval { months: 0, days: 0, micros }
}
