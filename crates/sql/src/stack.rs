//! Stack for the passes that recurse over trees, which run on whatever thread the caller has.

use tidemark_base::allocated;

/// The most that any pass needs between two calls of [`with_stack`], given the limits on the depth of a tree.
pub const ROOM_BYTES: usize = 512 << 10;
const SEGMENT_BYTES: usize = 4 << 20;

/// Runs `work`, on a new segment of stack if this one is nearly used up. The segment counts as the statement's memory.
#[inline]
pub fn with_stack<T>(work: impl FnOnce() -> T) -> T {
    if stacker::remaining_stack().is_some_and(|bytes| bytes >= ROOM_BYTES) {
        work()
    } else {
        allocated::including(SEGMENT_BYTES, || stacker::grow(SEGMENT_BYTES, work))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn added_stack_counts_as_memory_while_it_is_in_use() {
        fn deepest_bytes(depth: usize) -> isize {
            let frame = std::hint::black_box([0u8; 64 << 10]);
            let bytes = if depth == 0 { allocated::thread_bytes() } else { with_stack(|| deepest_bytes(depth - 1)) };
            std::hint::black_box(&frame);
            bytes
        }
        let before = allocated::thread_bytes();
        assert!(deepest_bytes(1000) - before > 50 << 20);
        assert_eq!(allocated::thread_bytes(), before);
    }
}
