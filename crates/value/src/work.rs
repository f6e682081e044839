//! Meters the work of functions, operators, casts and comparisons, so that none can keep a thread for long unnoticed.
//!
//! A built-in is a plain function that cannot be interrupted halfway. So it runs under an *allowance* of time, and says
//! what it is about to do before it does it: every call is charged for the size of its arguments, [`check_size`] charges
//! for the size of a result before that is allocated, and the few built-ins that are not linear in those charge as they go.
//! A call that would exceed its allowance fails early. [`metered`] then pays for a larger allowance and calls it again.
//!
//! For example, `repeat('x', 30000000)` is first tried on the free allowance, and gives up before allocating anything. The
//! thread that owns the node cannot pay for the 30 MB, so the transaction moves to a background thread, which can. Each
//! allowance is at least twice the one before, so repeating a call at most doubles its work, and each payment is a point at
//! which a cancel request or a timeout takes effect.
//!
//! Amounts are estimates, in nanoseconds, that depend only on the values. No clock is read, so every execution of a
//! statement behaves the same. The meter is thread-local, because it must reach code that has no room for another argument,
//! such as `Ord::cmp`. That code cannot fail, so it only [`note`]s its work, which the caller collects with [`take`].
//!
//! [`check_size`]: crate::value::check_size

use std::cell::Cell;

use crate::{Result, SqlError, Value, sqlstate};

/// What a call may do before it has paid. It is charged afterwards.
const FREE_NANOSECONDS: usize = 200_000;
/// A call that needs more is refused. It is enough to parse three arguments of the largest size.
const CALL_NANOSECONDS_MAX: usize = 4_000_000_000;
/// The allowance once a charge has failed. The result of that call is then discarded, even if the call ignored the error.
const EXHAUSTED: usize = 0;
/// A pass over fewer bytes than this costs no more than the step of an expression that asked for it.
const NOTED_BYTES_MIN: usize = 256;

/// How long a built-in takes for each byte of its arguments, at worst, in nanoseconds.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Rate {
    /// It does not go through its arguments, or meters itself.
    Constant = 0,
    /// It copies or searches them.
    Copy = 2,
    /// It parses or prints them. This is what a new built-in gets.
    Parse = 16,
    /// It looks each byte up among keywords.
    Keywords = 1000,
}

thread_local! {
    static SPENT: Cell<usize> = const { Cell::new(0) };
    static ALLOWED: Cell<usize> = const { Cell::new(usize::MAX) };
}

/// Runs `operation`, which must have no effect but its result, perhaps several times. `pay` is given each allowance beyond
/// the free one before it is used, and may end the call. Work that was not paid for in that way is left for [`take`].
#[inline]
pub fn metered<T, E: From<SqlError>>(
    mut operation: impl FnMut() -> Result<T>,
    mut pay: impl FnMut(usize) -> Result<(), E>,
) -> Result<T, E> {
    let (before, mut allowed) = (SPENT.get(), FREE_NANOSECONDS);
    loop {
        let (result, was_cut_short) = {
            let _allowance = Allowance::up_to(before.saturating_add(allowed));
            (operation(), ALLOWED.get() == EXHAUSTED)
        };
        let wanted = SPENT.get() - before;
        if !was_cut_short {
            if allowed > FREE_NANOSECONDS {
                SPENT.set(before + wanted.saturating_sub(allowed));
            }
            return Ok(result?);
        }
        SPENT.set(before);
        if allowed == CALL_NANOSECONDS_MAX || wanted > CALL_NANOSECONDS_MAX {
            return Err(too_much_work().into());
        }
        allowed = (2 * wanted).min(CALL_NANOSECONDS_MAX);
        pay(allowed)?;
    }
}

/// The nanoseconds of work on this thread that nobody has paid for yet.
#[inline]
pub fn unpaid() -> usize {
    SPENT.get()
}

/// Returns what is [`unpaid`], which the caller now answers for.
#[inline]
pub fn take() -> usize {
    SPENT.replace(0)
}

/// Charges for work that is about to be done.
#[inline]
pub(crate) fn charge(nanoseconds: usize) -> Result<()> {
    note(nanoseconds);
    if SPENT.get() <= ALLOWED.get() {
        return Ok(());
    }
    ALLOWED.set(EXHAUSTED);
    Err(too_much_work())
}

/// Charges for going through `value`.
#[inline]
pub(crate) fn charge_for(value: &Value, rate: Rate) -> Result<()> {
    match (value, rate) {
        (Value::Int(_) | Value::Bool(_) | Value::Null, _) | (_, Rate::Constant) => Ok(()),
        _ => charge((value.footprint() - size_of::<Value>()) * rate as usize),
    }
}

/// Fails unless the allowance has room for work that is under way, and that the caller will be charged for by its size.
#[inline]
pub(crate) fn require(nanoseconds: usize) -> Result<()> {
    if SPENT.get().saturating_add(nanoseconds) <= ALLOWED.get() { Ok(()) } else { charge(nanoseconds) }
}

/// Records work in code that cannot fail.
#[inline]
pub(crate) fn note(nanoseconds: usize) {
    SPENT.set(SPENT.get().saturating_add(nanoseconds));
}

/// Records that this many bytes are being compared, hashed or copied.
#[inline]
pub(crate) fn note_bytes(bytes: usize) {
    if bytes >= NOTED_BYTES_MIN {
        note(bytes / 2);
    }
}

/// In force until it is dropped, so that a panic does not leave it behind.
struct Allowance;

impl Allowance {
    #[inline]
    fn up_to(spent: usize) -> Self {
        ALLOWED.set(spent);
        Self
    }
}

impl Drop for Allowance {
    #[inline]
    fn drop(&mut self) {
        ALLOWED.set(usize::MAX);
    }
}

#[cold]
fn too_much_work() -> SqlError {
    SqlError::new(sqlstate::PROGRAM_LIMIT_EXCEEDED, "one call of a function or operator would take too long")
        .with_hint("Give it smaller values.")
}
