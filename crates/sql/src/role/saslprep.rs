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
    let goes_left = tables::bidi_r_or_al;
    let has_one_direction = !mapped.contains(goes_left)
        || mapped.starts_with(goes_left) && mapped.ends_with(goes_left) && !mapped.contains(tables::bidi_l);
    let is_allowed = !mapped.is_empty() && has_one_direction && !FORBIDDEN.iter().any(|&it| mapped.contains(it));
    if is_allowed { mapped.nfkc().collect() } else { password.to_owned() }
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
