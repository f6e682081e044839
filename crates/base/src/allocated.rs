//! How much memory the present thread has really taken: what it has allocated and not freed, and the stack that it has added.
//!
//! A statement runs on one thread, so the growth of this figure is what the statement holds, whether or not anything counts it.
//! Only a program whose global allocator is a [`MeasuringAllocator`] has a figure for the heap. RocksDB does not go through
//! that, so its caches are left out. A cache of ours that a statement can fill without bound must do so [`apart`].

use std::cell::Cell;

pub use alloc_metrics::MetricAlloc as MeasuringAllocator;

thread_local! {
    /// What is added to the allocator's figure.
    static CORRECTION: Cell<isize> = const { Cell::new(0) };
}

/// Only the difference between two calls on one thread means anything, since threads free each other's memory.
#[inline]
pub fn thread_bytes() -> isize {
    alloc_metrics::thread_metrics().allocated_bytes.wrapping_add(CORRECTION.get())
}

/// Leaves out what `work` allocates and frees. That belongs to the node, and another thread may well be the one to free it.
#[inline]
pub fn apart<T>(work: impl FnOnce() -> T) -> T {
    let before = thread_bytes();
    let result = work();
    correct(before.wrapping_sub(thread_bytes()));
    result
}

/// Counts `bytes` that have not come from the allocator, for as long as `work` lasts.
pub fn including<T>(bytes: usize, work: impl FnOnce() -> T) -> T {
    struct Included(isize);
    impl Drop for Included {
        fn drop(&mut self) {
            correct(-self.0);
        }
    }
    let included = Included(bytes.cast_signed());
    correct(included.0);
    work()
}

#[inline]
fn correct(bytes: isize) {
    CORRECTION.set(CORRECTION.get().wrapping_add(bytes));
}

#[cfg(test)]
mod tests {
    use std::alloc::System;
    use std::hint::black_box;

    use super::*;

    #[global_allocator]
    static ALLOCATOR: MeasuringAllocator<System> = MeasuringAllocator::new(System);

    #[test]
    fn what_is_held_counts_unless_it_was_taken_apart() {
        let before = thread_bytes();
        let own = black_box(vec![0u8; 1000]);
        let _cached = apart(|| black_box(vec![0u8; 5000]));
        assert_eq!(including(200, thread_bytes) - before, 1200);
        drop(own);
        assert_eq!(thread_bytes(), before);
    }
}
