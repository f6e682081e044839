//! What `status` says of replication slots.

use tidemark_core::{SlotStatus, Status};

use super::site::Site;

pub fn describe(core: &Status) -> impl Iterator<Item = String> {
    core.feeds.slots.iter().map(|SlotStatus { name, lag_ms, held_bytes, is_overrun }| match is_overrun {
        true => format!("{name} is {} s behind, and OVERRUN", lag_ms / 1000),
        false => format!("{name} is {} s behind, and holds {} MiB", lag_ms / 1000, held_bytes.div_ceil(1 << 20)),
    })
}

pub fn troubles(site: &Site) -> Vec<String> {
    let Some(feeds) = site.best_status().map(|core| &core.feeds) else { return Vec::new() };
    let trouble = |slot: &SlotStatus| {
        let what = match slot.is_overrun {
            true => "is OVERRUN: changes that it held have been dropped. Drop it, unless its consumer can still go on",
            // One that keeps up still counts the newest segment.
            false if slot.held_bytes > feeds.slot_bytes_max / 2 && slot.lag_ms > 60_000 => {
                "holds over half of `slot_mib`. Is its consumer running?"
            }
            false => return None,
        };
        Some(format!("{}: replication slot {} {what}{}", site.name, slot.name, if slot.is_overrun { "." } else { "" }))
    };
    feeds.slots.iter().filter_map(trouble).collect()
}
