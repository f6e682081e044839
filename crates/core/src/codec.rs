//! The encoding of log entries and of the core's records in the store.

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::DiskError;

pub(crate) fn encode(value: &impl Serialize) -> Bytes {
    postcard::to_stdvec(value).expect("writing to memory does not fail").into()
}

pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, DiskError> {
    postcard::from_bytes(bytes)
        .map_err(|error| DiskError::Corrupt(format!("cannot decode {}: {error}", std::any::type_name::<T>())))
}
