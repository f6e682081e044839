//! Operators and functions on network addresses.

use super::Catalog;
use super::slots::{BOOL, INET, INT4, TEXT};
use crate::{Inet, Result, Value};

pub(super) fn register(catalog: &mut Catalog) {
    let two = &[INET, INET];
    catalog.add(">>=", two, BOOL, |_, a| test(a, Inet::contains));
    catalog.add("<<=", two, BOOL, |_, a| test(a, |left, right| right.contains(left)));
    catalog.add(">>", two, BOOL, |_, a| test(a, |left, right| left.contains(right) && !right.contains(left)));
    catalog.add("<<", two, BOOL, |_, a| test(a, |left, right| right.contains(left) && !left.contains(right)));
    catalog.add("&&", two, BOOL, |_, a| test(a, |left, right| left.contains(right) || right.contains(left)));
    catalog.add("host", &[INET], TEXT, |_, a| Ok(a[0].inet()?.address().to_string().into()));
    catalog.add("masklen", &[INET], INT4, |_, a| Ok(i32::from(a[0].inet()?.prefix_bits()).into()));
    catalog.add("family", &[INET], INT4, |_, a| Ok(if a[0].inet()?.address().is_ipv6() { 6 } else { 4 }.into()));
}

fn test(a: &[Value], holds: fn(Inet, Inet) -> bool) -> Result<Value> {
    Ok(holds(a[0].inet()?, a[1].inet()?).into())
}
