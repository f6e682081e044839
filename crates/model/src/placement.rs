//! Who writes and who holds each key. Sites are named by their rank in the order.
//!
//! ```text
//! 0 ──Berth──▶ 1 ──Route──▶ 2       Sites 0 and 2 both write Pool, and site 1 has a copy.
//! ▲──────────Slot───────────┘       They both write Mutual too, which is fenced down the order as well as up.
//! ```

pub type Site = usize;

pub const SITES: usize = 3;
pub const KEYS: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Key {
    Berth,
    Route,
    Slot,
    Pool,
    Mutual,
}

impl Key {
    pub fn writers(self) -> &'static [Site] {
        match self {
            Self::Berth => &[0],
            Self::Route => &[1],
            Self::Slot => &[2],
            Self::Pool | Self::Mutual => &[0, 2],
        }
    }

    pub fn holders(self) -> &'static [Site] {
        match self {
            Self::Berth => &[0, 1],
            Self::Route => &[1, 2],
            Self::Slot => &[0, 2],
            Self::Pool | Self::Mutual => &[0, 1, 2],
        }
    }

    /// Whether reads at `holder` need the marks of `writer`.
    pub fn is_marked(self, writer: Site, holder: Site) -> bool {
        self != Self::Mutual && writer < holder && self.writers().contains(&writer) && self.holders().contains(&holder)
    }

    pub fn audience(self, writer: Site) -> impl Iterator<Item = Site> {
        self.holders().iter().copied().filter(move |&holder| holder != writer)
    }

    /// The holders at which a write needs a fence.
    pub fn eager_peers(self, writer: Site) -> impl Iterator<Item = Site> {
        self.audience(writer).filter(move |&holder| !self.is_marked(writer, holder))
    }
}
