//! Every timer and bound in the core. None bears on safety, so the simulator shrinks them to reach rare paths.

mod clocks;
mod leases;
mod limits;
mod sizes;
mod timeouts;
mod upkeep;

pub use self::clocks::ClockTuning;
pub use self::leases::LeaseTuning;
pub use self::limits::Limits;
pub use self::sizes::Sizes;
pub use self::timeouts::Timeouts;
pub use self::upkeep::Upkeep;

#[derive(Clone, Debug, Default)]
pub struct Tuning {
    pub timeouts: Timeouts,
    pub clocks: ClockTuning,
    pub leases: LeaseTuning,
    pub limits: Limits,
    pub sizes: Sizes,
    pub upkeep: Upkeep,
}
