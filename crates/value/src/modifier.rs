use crate::*;
/// The numbers after a type's name.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
pub enum Modifier {
    #[default]
    None,
    Numeric {
        precision: u16,
        scale: i16,
    },
    /// varchar(n)
    Length(u32),
    /// timestamptz(p)
    Fraction(u8),
}
impl Modifier {
    /// Fits a value (or each element) that already has the right type. Only an explicit cast truncates text.
    pub fn apply(self, _value: Value, _context: CastContext) -> Result<Value> {
        unimplemented!()
    }
    /// For a RowDescription; -1 if none.
    pub fn typmod(self) -> i32 {
        unimplemented!()
    }
    /// The type's name with this modifier, as format_type gives it.
    pub fn describe(self, _of: Type) -> String {
        unimplemented!()
    }
    pub(crate) fn numeric(_: &[i64]) -> Result<Self> {
        Ok(Self::None)
    }
    pub(crate) fn length(_: &[i64]) -> Result<Self> {
        Ok(Self::None)
    }
    pub(crate) fn fraction(_: &[i64]) -> Result<Self> {
        Ok(Self::None)
    }
}
