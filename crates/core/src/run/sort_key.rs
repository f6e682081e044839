//! A row's key in a form that compares without following a pointer, unless it is long.

/// The bytes of a key that lie in its head. The last byte there is the length, up to one more than this.
const HEAD_BYTES: usize = 31;

/// Two of these compare as their keys do.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct SortKey {
    head: [u64; 4],
    rest: Option<Box<[u8]>>,
}

impl SortKey {
    pub fn of(key: &[u8]) -> Self {
        let ((first, rest), mut words) = (key.split_at(key.len().min(HEAD_BYTES)), [[0; 8]; 4]);
        let bytes = words.as_flattened_mut();
        bytes[..first.len()].copy_from_slice(first);
        bytes[HEAD_BYTES] = key.len().min(HEAD_BYTES + 1) as u8;
        Self { head: words.map(u64::from_be_bytes), rest: (!rest.is_empty()).then(|| rest.into()) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn they_compare_as_their_keys_do() {
        let ends: [&[u8]; 6] = [b"", b"\0", b"\x01", b"\xff", b"\0\xff", b"\x01\0"];
        let starts =
            [0, 7, 8, 29, 30, 31, 32, 300].into_iter().flat_map(|length| [0, 1].map(|byte| vec![byte; length]));
        let keys = Vec::from_iter(starts.flat_map(|start| ends.map(|end| [&start, end].concat())));
        for (one, other) in keys.iter().flat_map(|one| keys.iter().map(move |other| (one, other))) {
            assert_eq!(SortKey::of(one).cmp(&SortKey::of(other)), one.cmp(other), "{one:?} and {other:?}");
        }
    }
}
