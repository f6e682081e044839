//! Marks a program with the site that has sent it, so that every run of it knows. The host puts the mark in front of whatever
//! has come, so a sender can neither leave it out nor choose it.

use tidemark_base::SiteId;

/// No encoded value begins with the first byte.
const MARK: [u8; 4] = *b"\xffFWD";

pub(super) fn from_site(site: SiteId) -> Vec<u8> {
    [&MARK[..], &site.0.to_be_bytes()].concat()
}

/// The site that has forwarded the program, if one has, and the program itself.
pub(crate) fn open(program: &[u8]) -> (Option<SiteId>, &[u8]) {
    match program.strip_prefix(&MARK).and_then(<[u8]>::split_first_chunk) {
        Some((&site, rest)) => (Some(SiteId(u16::from_be_bytes(site))), rest),
        None => (None, program),
    }
}
