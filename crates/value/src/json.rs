use crate::*;
/// A row as an object by column name. `of` is Type::Json or Type::Jsonb, which differ in spacing and key order.
pub fn object<'a>(_of: Type, _columns: impl IntoIterator<Item = (&'a str, Type, &'a Value)>) -> Value {
    unimplemented!()
}
