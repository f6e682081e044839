//! The encoding of log entries and of the core's records in the store.

use bytes::Bytes;
use postcard::experimental::serialized_size;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::DiskError;

/// Measures first, because a buffer that grows to hold a large transaction copies all of it again.
pub(crate) fn encode(value: &impl Serialize) -> Bytes {
    let write = |size| postcard::to_extend(value, Vec::with_capacity(size));
    serialized_size(value).and_then(write).expect("writing to memory does not fail").into()
}

pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, DiskError> {
    postcard::from_bytes(bytes)
        .map_err(|error| DiskError::Corrupt(format!("cannot decode {}: {error}", std::any::type_name::<T>())))
}
