//! Prepares a password as libpq does.
//!
//! RFC 4013 and the library normalize a password and then look for forbidden characters. PostgreSQL looks first, and a verifier
//! that differs from its client's would let nobody in.

use stringprep::tables;
use unicode_normalization::UnicodeNormalization;

const FORBIDDEN: [fn(char) -> bool; 9] = [
    tables::ascii_control_character,
    tables::non_ascii_control_character,
    tables::private_use,
    tables::non_character_code_point,
    tables::inappropriate_for_plain_text,
    tables::inappropriate_for_canonical_representation,
    tables::change_display_properties_or_deprecated,
    tables::tagging_character,
    tables::unassigned_code_point,
];

/// One that cannot be prepared is used as it is.
pub fn prepared(password: &str) -> String {
    let spaced = password.chars().map(|letter| if tables::non_ascii_space_character(letter) { ' ' } else { letter });
    let mapped: String = spaced.filter(|&letter| !tables::commonly_mapped_to_nothing(letter)).collect();
    let has_one_direction = !mapped.contains(goes_left)
        || mapped.starts_with(goes_left) && mapped.ends_with(goes_left) && !mapped.contains(goes_right);
    let is_allowed = !mapped.is_empty() && has_one_direction && !FORBIDDEN.iter().any(|&it| mapped.contains(it));
    if is_allowed { mapped.nfkc().collect() } else { password.to_owned() }
}

/// libpq has the directions of Unicode 3.2, and the library today's. These are the letters that have changed.
fn goes_left(letter: char) -> bool {
    letter == '\u{6dd}' || letter != '\u{70f}' && tables::bidi_r_or_al(letter)
}

fn goes_right(letter: char) -> bool {
    match u32::from(letter) {
        0x17b4 | 0x17b5 | 0x1885 | 0x1886 | 0x1d6c1 | 0x1d6db | 0x1d6fb | 0x1d715 | 0x1d735 | 0x1d74f | 0x1d76f
        | 0x1d789 | 0x1d7a9 | 0x1d7c3 => true,
        0xcbf | 0xcc6 | 0x1734 | 0x2132 | 0x2800..=0x28ff | 0x302e | 0x302f => false,
        _ => tables::bidi_l(letter),
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_letter_that_unicode_3_lacked_leaves_the_password_as_it_is() {
        assert_eq!(super::prepared("\u{2168}\u{ad}\u{a0}a"), "IX a");
        assert_eq!(super::prepared("\u{2168}\u{1d43}"), "\u{2168}\u{1d43}");
        assert_eq!(super::prepared("\u{ad}"), "\u{ad}");
    }
}
