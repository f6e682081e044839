//! Throw-away probes and live switches.
#![allow(unsafe_code, missing_docs)]
use std::cell::Cell;
use std::os::fd::AsRawFd;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
unsafe extern "C" {
    fn mmap(a: usize, l: usize, p: i32, f: i32, fd: i32, o: i64) -> *const AtomicU64;
    fn clock_gettime(c: i32, t: *mut [i64; 2]) -> i32;
}
const WORDS: usize = 4 << 22;
fn map(name: String, words: usize) -> Option<&'static [AtomicU64]> {
    let dir = std::env::var("PROBE").ok()?;
    let f = std::fs::File::options().read(true).write(true).create(true).truncate(false).open(format!("{dir}/{name}")).ok()?;
    f.set_len(words as u64 * 8).ok()?;
    Some(unsafe { std::slice::from_raw_parts(mmap(0, words * 8, 3, 1, f.as_raw_fd(), 0), words) })
}
static KNOBS: LazyLock<Option<&'static [AtomicU64]>> = LazyLock::new(|| map("knobs".into(), 64));
static TRACE: LazyLock<Option<&'static [AtomicU64]>> = LazyLock::new(|| map(format!("{}", std::process::id()), WORDS));
fn clock(c: i32) -> u64 { let mut t = [0; 2]; unsafe { clock_gettime(c, &mut t) }; t[0] as u64 * 1_000_000 + t[1] as u64 / 1000 }
pub fn now() -> u64 { clock(7) }
pub fn knob(n: usize) -> u64 { KNOBS.map_or(0, |k| k[n].load(Relaxed)) }
pub fn on(n: usize) -> bool { knob(n) != 0 }
pub fn time(n: usize, usual: std::time::Duration) -> std::time::Duration { match knob(n) { 0 => usual, v => std::time::Duration::from_micros(v) } }
pub fn set(n: usize, v: u64) { if let Some(k) = *KNOBS { k[n].store(v, Relaxed) } }
pub fn identify(id: u64) { if let Some(t) = *TRACE { t[1].store(id, Relaxed) } }
pub fn note(kind: u8, a: u64, b: u64, c: u64) {
    if !on(63) { return }
    let Some(t) = *TRACE else { return };
    let at = 4 + 4 * t[0].fetch_add(1, Relaxed) as usize;
    if at + 4 <= WORDS { for (i, v) in [now() << 8 | kind as u64, a, b, c].into_iter().enumerate() { t[at + i].store(v, Relaxed) } }
}
thread_local! { static TURN: Cell<(u64, u64, u64, [u64; 8])> = const { Cell::new((0, 0, 0, [0; 8])) }; }
pub fn wake(late: u64) { TURN.set((now(), clock(3), late, [0; 8])) }
pub fn phase(n: usize) { let (last, c, l, mut p) = TURN.get(); let t = now(); p[n] += t - last; TURN.set((t, c, l, p)) }
pub fn sleep() {
    let (_, c, l, p) = TURN.get();
    let pack = |p: &[u64]| p.iter().rev().fold(0, |a, v| a << 16 | (*v).min(65535));
    note(b'T', (clock(3) - c) | l << 32, pack(&p[..4]), pack(&p[4..]));
}
