//! Request ids as the manual advises: a random UUID for each request, in its statement's first parameter and column.

use std::fmt;

/// What gives a block its id.
pub const FOR_BLOCK: &str = "SELECT tidemark.request_id($1);";

#[derive(Clone, Copy)]
pub struct RequestId(u128);

impl RequestId {
    /// Not from the seed, or a second run on one cluster would only get the first one's answers.
    pub fn random() -> Self {
        Self(rand::random())
    }
}

impl fmt::Display for RequestId {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [a, b, c, d] = [80, 64, 48, 32].map(|shift| (self.0 >> shift) as u16);
        write!(out, "{:08x}-{a:04x}-{b:04x}-{c:04x}-{d:04x}{:08x}", (self.0 >> 96) as u32, self.0 as u32)
    }
}

/// The `statement` is a SELECT, or a write that returns nothing. It has fewer than nine parameters, and no other dollar sign.
pub fn add_to(statement: &str) -> String {
    let shifted =
        (1..9).rev().fold(statement.to_owned(), |text, at| text.replace(&format!("${at}"), &format!("${}", at + 1)));
    match shifted.strip_prefix("SELECT ") {
        Some(columns) => format!("SELECT tidemark.request_id($1), {columns}"),
        None => format!("{} RETURNING tidemark.request_id($1);", shifted.trim_end_matches(';')),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_id_comes_first_and_looks_like_a_uuid() {
        assert_eq!(add_to("SELECT f($1, $2), g($1);"), "SELECT tidemark.request_id($1), f($2, $3), g($2);");
        let id = RequestId(0x0011_2233_4455_6677_8899_aabb_ccdd_eeff);
        assert_eq!(id.to_string(), "00112233-4455-6677-8899-aabbccddeeff");
    }
}
