#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, serde::Serialize, serde::Deserialize)]
pub struct Numeric(i64);
impl From<i64> for Numeric {
    fn from(value: i64) -> Self {
        Self(value)
    }
}
impl Numeric {
    pub fn scale(&self) -> u32 {
        0
    }
    pub(crate) fn heap_bytes(&self) -> usize {
        0
    }
}
