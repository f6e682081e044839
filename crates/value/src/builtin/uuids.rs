//! The kinds of UUID in RFC 9562. The extension `uuid-ossp` gives the rarer ones their usual names.

use md5::{Digest, Md5};
use sha1::Sha1;

use super::Catalog;
use super::slots::{TEXT, UUID};
use crate::{Context, Result, Value, Volatility};

/// From the start of the Gregorian calendar to that of timestamps, in units of 100 ns.
const TICKS_BEFORE_2000: i64 = 131_659_776_000_000_000;

pub(super) fn register(catalog: &mut Catalog) {
    catalog.add_impure("gen_random_uuid", Volatility::Volatile, UUID, |context, _| Ok(marked(context.draw(), 4)));
    catalog.add_impure("tidemark_uuid_v1", Volatility::Volatile, UUID, by_time);
    catalog.add("tidemark_uuid_v3", &[UUID, TEXT], UUID, |_, a| by_name::<Md5>(a, 3));
    catalog.add("tidemark_uuid_v5", &[UUID, TEXT], UUID, |_, a| by_name::<Sha1>(a, 5));
}

/// Its node and its clock sequence are random, and those are what keep it unique.
fn by_time(context: &mut Context, _: &[Value]) -> Result<Value> {
    let (mut bytes, time) = (context.draw(), context.now.0.wrapping_mul(10).wrapping_add(TICKS_BEFORE_2000));
    let [high_0, high_1, middle_0, middle_1, low_0, low_1, low_2, low_3] = time.to_be_bytes();
    bytes[..8].copy_from_slice(&[low_0, low_1, low_2, low_3, middle_0, middle_1, high_0, high_1]);
    // No network card has an address with these bits.
    bytes[10] |= 0x03;
    Ok(marked(bytes, 1))
}

fn by_name<Hash: Digest>(arguments: &[Value], version: u8) -> Result<Value> {
    let Value::Uuid(namespace) = &arguments[0] else { return Ok(Value::Null) };
    let hash = Hash::new().chain_update(namespace).chain_update(arguments[1].str()?).finalize();
    Ok(marked(std::array::from_fn(|at| hash[at]), version))
}

fn marked(mut bytes: [u8; 16], version: u8) -> Value {
    bytes[6] = bytes[6] & 0x0f | version << 4;
    bytes[8] = bytes[8] & 0x3f | 0x80;
    Value::Uuid(bytes)
}
