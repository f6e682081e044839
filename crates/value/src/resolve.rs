use crate::*;
pub type Body = fn(&mut Context, &[Value]) -> Result<Value>;
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Volatility {
    /// Ignores the context, so it may be folded at compile time.
    Immutable,
    /// Reads the transaction's time.
    Stable,
    /// Draws random numbers.
    Volatile,
}
/// A resolved operator or function.
#[derive(Clone, Debug)]
pub struct Function {
    /// What to cast each argument to, with CastContext::Implicit, which always resolves. Never Unknown.
    pub arguments: Vec<Type>,
    pub result: Type,
    /// If so, a NULL argument makes the result NULL, and body must not be called.
    pub strict: bool,
    pub volatility: Volatility,
    pub body: Body,
}
impl Function {
    /// Checks strictness, then runs the body.
    pub fn call(&self, _context: &mut Context, _arguments: &[Value]) -> Result<Value> {
        unimplemented!()
    }
}
/// One type for a prefix operator, two for an infix one. Names are PostgreSQL's: "=", "<>", "+", "||", "~~" (LIKE),
/// "!~~", "~~*" (ILIKE), "!~~*", "@>", "->>"... For LIKE ... ESCAPE e, wrap the pattern in like_escape(pattern, e).
/// The six comparisons cast both sides to one representation and then agree with Value's Ord, so they may be inlined.
/// AND, OR, NOT, IS, COALESCE, NULLIF, GREATEST, LEAST, CASE, IN and ANY are the caller's.
pub fn resolve_operator(_name: &str, _types: &[Type]) -> Result<Function> {
    unimplemented!()
}
/// Special syntax maps as in PostgreSQL: extract(text, t), substring(s, from, for), position(haystack, needle),
/// btrim/ltrim/rtrim(s, characters), overlay(s, new, from, for), and now() for CURRENT_TIMESTAMP.
pub fn resolve_function(_name: &str, _types: &[Type]) -> Result<Function> {
    unimplemented!()
}
/// Whether a built-in function, other than an aggregate, has this name.
pub fn is_function(_name: &str) -> bool {
    unimplemented!()
}
