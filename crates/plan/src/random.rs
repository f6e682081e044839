//! SplitMix64. A library's generator may change with its version, and that would change every plan.

pub(crate) struct Random(u64);

impl Random {
    pub fn new() -> Self {
        Self(1)
    }

    /// A number in `0..bound`, or 0 if that is empty.
    pub fn below(&mut self, bound: usize) -> usize {
        ((u128::from(self.next()) * bound as u128) >> 64) as usize
    }

    /// Roughly exponential: each multiple of `scale` is half as likely to be reached as the one before.
    pub fn noise(&mut self, scale: i64) -> i64 {
        let bits = self.next();
        scale * i64::from(bits.leading_zeros()) + scale * (bits & 0xff) as i64 / 256
    }

    fn next(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let mixed = (self.0 ^ (self.0 >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let mixed = (mixed ^ (mixed >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        mixed ^ (mixed >> 31)
    }
}
