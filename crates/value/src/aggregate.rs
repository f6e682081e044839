use crate::*;
#[derive(Clone, Debug)]
pub struct Aggregate {
    /// What to cast each argument to, implicitly.
    pub arguments: Vec<Type>,
    pub result: Type,
}
impl Aggregate {
    pub fn start(&self) -> Accumulator {
        unimplemented!()
    }
}
#[derive(Clone, Debug)]
pub struct Accumulator;
impl Accumulator {
    /// Takes one row's arguments, NULL or not; none for count(*).
    pub fn add(&mut self, _arguments: &[Value]) -> Result<()> {
        unimplemented!()
    }
    pub fn finish(self) -> Result<Value> {
        unimplemented!()
    }
}
pub fn is_aggregate(_name: &str) -> bool {
    unimplemented!()
}
/// count(*) is count with no arguments.
pub fn resolve_aggregate(_name: &str, _types: &[Type]) -> Result<Aggregate> {
    unimplemented!()
}
