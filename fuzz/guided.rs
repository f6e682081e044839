//! Runs the target that `TARGET_NAME` names.
#![no_main]

use std::sync::LazyLock;

use tidemark_fuzz::Target;

static TARGET: LazyLock<Target> = LazyLock::new(|| {
    std::env::var("TARGET_NAME").ok().and_then(|name| Target::named(&name)).expect("TARGET_NAME names a target")
});

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    (TARGET.feed)(bytes);
});
