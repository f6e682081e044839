//! The array operations that have syntax of their own. All take NULLs.
use crate::*;
/// ARRAY[...], with the size limit checked.
pub fn build(_elements: Vec<Value>) -> Result<Value> {
    unimplemented!()
}
/// array[index]
pub fn subscript(_array: &Value, _index: &Value) -> Value {
    unimplemented!()
}
/// array[lower:upper]; None is a bound left out.
pub fn slice(_array: &Value, _lower: Option<&Value>, _upper: Option<&Value>) -> Value {
    unimplemented!()
}
/// The array after array[index] := element.
pub fn assign(_array: &Value, _index: &Value, _element: Value) -> Result<Value> {
    unimplemented!()
}
pub(crate) fn too_many_dimensions() -> SqlError {
    unimplemented!()
}
