//! Stack for the passes that recurse over trees, which run on whatever thread the caller has.

/// The most that any pass needs between two calls of [`with_stack`], given the limits on the depth of a tree.
pub const ROOM_BYTES: usize = 512 << 10;
const SEGMENT_BYTES: usize = 4 << 20;

/// Runs `work`, on a new segment of stack if this one is nearly used up.
#[inline]
pub fn with_stack<T>(work: impl FnOnce() -> T) -> T {
    stacker::maybe_grow(ROOM_BYTES, SEGMENT_BYTES, work)
}
