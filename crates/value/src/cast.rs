use crate::*;
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum CastContext {
    Implicit,
    Assignment,
    /// PL/pgSQL's assignment, which falls back on output and input as text, and so always resolves.
    Procedural,
    Explicit,
}
/// A conversion. Unknown casts implicitly to anything, by reading its text.
#[derive(Clone, Copy, Debug)]
pub struct Cast {
    pub from: Type,
    pub to: Type,
}
impl Cast {
    /// None if there is no such cast in this context; the caller words the error, or uses Cast::explicit.
    pub fn resolve(_from: Type, _to: Type, _context: CastContext) -> Option<Self> {
        unimplemented!()
    }
    /// Fails with 42846.
    pub fn explicit(_from: Type, _to: Type) -> Result<Self> {
        unimplemented!()
    }
    /// Whether apply returns its argument, so that it can be left out.
    pub fn is_identity(&self) -> bool {
        unimplemented!()
    }
    /// NULL stays NULL.
    pub fn apply(&self, _value: Value) -> Result<Value> {
        unimplemented!()
    }
}
/// The type that the branches of a construct ("CASE", "COALESCE", "ARRAY", "IN", ...) are all cast to, implicitly.
/// Text if all are unknown.
pub fn common_type(_construct: &str, _types: &[Type]) -> Result<Type> {
    unimplemented!()
}
