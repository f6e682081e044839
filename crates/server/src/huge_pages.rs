//! Has Linux map the program's code in pages of 2 MiB.
//!
//! A node's threads wake for a few microseconds at a time, and each turn runs code from all over the program. With pages of 4 KiB much of
//! that is spent in walking page tables, above all in a virtual machine. The pages are those of the file's cache, so all the nodes on a
//! machine share them. Where the kernel or the file system cannot do it, nothing changes. See `journal/inside-a-site.md`.

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::time::Duration;

use crate::process;

const PAGE_BYTES: usize = 2 << 20;
/// Linux 6.1 has it, but `libc` names it only for some C libraries.
const MADV_COLLAPSE: libc::c_int = 25;
/// The kernel asks for another try while the file is being written back, or another node is at the same work.
const TRIES: u32 = 5;
const PAUSE: Duration = Duration::from_millis(700);

/// It may have to read all of the code from the disk, so it goes on in the background.
pub fn start() -> io::Result<()> {
    // A development build has far more code, which would all count as resident.
    if cfg!(debug_assertions) {
        return Ok(());
    }
    process::spawn("huge-pages", || {
        let maps = std::fs::read_to_string("/proc/self/maps").unwrap_or_default();
        let Some(code) = whole_pages_around(start as *const () as usize, &maps) else { return };
        for _ in 0..TRIES {
            match collapse(&code) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => std::thread::sleep(PAUSE),
                result => return tracing::debug!(?result, "asked for huge pages for the code"),
            }
        }
    })
}

/// The huge pages that fit into the mapping that has `address`.
fn whole_pages_around(address: usize, maps: &str) -> Option<Range<usize>> {
    let range_of = |line: &str| {
        let (start, end) = line.split_once(' ')?.0.split_once('-')?;
        Some(usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?)
    };
    let mapping = maps.lines().filter_map(range_of).find(|mapping| mapping.contains(&address))?;
    Some(mapping.start.next_multiple_of(PAGE_BYTES)..mapping.end / PAGE_BYTES * PAGE_BYTES).filter(|it| !it.is_empty())
}

#[expect(unsafe_code, reason = "no library offers this advice for memory that it has not mapped itself")]
fn collapse(pages: &Range<usize>) -> io::Result<()> {
    for advice in [libc::MADV_HUGEPAGE, MADV_COLLAPSE] {
        // SAFETY: Neither advice changes what any address holds or may be used for, and the kernel checks the range.
        if unsafe { libc::madvise(pages.start as *mut libc::c_void, pages.len(), advice) } != 0 {
            return Err(io::Error::last_os_error());
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_whole_pages_of_the_codes_own_mapping_are_named() {
        let maps = "00200000-0051b000 r--p 00000000 fe:00 7 /a-b c\n0051b000-00b01000 r-xp 0011b000 fe:00 7 /a-b c\n\
                    00b01000-00d00000 rw-p 00000000 00:00 0\nno range\n";
        let pages = [0x60_0010, 0xb0_1000, 0x10].map(|address| whole_pages_around(address, maps));
        assert_eq!(pages, [Some(0x60_0000..0xa0_0000), None, None]);
    }
}
