//! Blind mutations, for runs that have no coverage to guide them.

use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

/// At the edges of signed and unsigned integers, and of the sizes that CBOR gives them.
const EDGES: [&[u8]; 8] = [
    &[0],
    &[1],
    &[0x7f],
    &[0x80],
    &[0xff],
    &[0x7f, 0xff, 0xff, 0xff],
    &[0xff, 0xff, 0xff, 0xff, 0x0f],
    &[0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x01],
];

const NUMBERS: [&str; 10] =
    ["0", "-1", "32768", "2147483647", "-2147483648", "9223372036854775807", "1e308", "'NaN'", "'infinity'", "NULL"];

pub fn noise(random: &mut ChaCha8Rng, _: &[Vec<u8>]) -> Vec<u8> {
    (0..random.random_range(2..2000)).map(|_| random.random()).collect()
}

pub fn of_bytes(random: &mut ChaCha8Rng, examples: &[Vec<u8>]) -> Vec<u8> {
    let mut bytes = pick(random, examples).clone();
    for _ in 0..random.random_range(1..4) {
        let start = random.random_range(0..=bytes.len());
        let patch = match random.random_range(0..4) {
            0 => vec![random.random()],
            1 => {
                let other = pick(random, examples);
                stretch(random, other, 40).to_vec()
            }
            _ => pick(random, &EDGES).to_vec(),
        };
        let replaced = *pick(random, &[0, 1, patch.len(), patch.len()]);
        bytes.splice(start..bytes.len().min(start + replaced), patch);
    }
    bytes
}

/// Half the time, changes only a field that follows its four-byte length, and puts the length right. Otherwise hardly
/// any damage would get past the framing of parameters and rows to the values in them.
pub fn of_fields(random: &mut ChaCha8Rng, examples: &[Vec<u8>]) -> Vec<u8> {
    let mut bytes = pick(random, examples).clone();
    let field_at = |start: usize| match bytes[start - 4..start] {
        [0, 0, 0, length @ 1..=255] => {
            Some(start..start + usize::from(length)).filter(|field| field.end <= bytes.len())
        }
        _ => None,
    };
    let fields: Vec<_> = (4..bytes.len()).filter_map(field_at).collect();
    if fields.is_empty() || random.random() {
        return of_bytes(random, examples);
    }
    let field = pick(random, &fields).clone();
    let value = of_bytes(random, &[bytes[field.clone()].to_vec()]);
    bytes.splice(field.start - 4..field.end, (value.len() as u32).to_be_bytes().into_iter().chain(value));
    bytes
}

/// Swaps words, or runs of them, for others from any example, so that much of the result still parses.
pub fn of_words(random: &mut ChaCha8Rng, examples: &[Vec<u8>]) -> Vec<u8> {
    let mut words = words_of(pick::<Vec<u8>>(random, examples));
    for _ in 0..random.random_range(1..3) {
        let (place, others) = (random.random_range(0..words.len()), words_of(pick::<Vec<u8>>(random, examples)));
        let is_number = |word: &[u8]| word[0].is_ascii_digit();
        match random.random_range(0..8) {
            0 => drop(words.splice(place..place, stretch(random, &others, 12).iter().copied())),
            1 if words.len() > 1 => drop(words.remove(place)),
            2 | 3 => words[place] = pick::<&[u8]>(random, &others),
            _ => {
                let number = words[place..].iter_mut().find(|word| is_number(word));
                number.into_iter().for_each(|word| *word = pick(random, &NUMBERS).as_bytes());
            }
        }
    }
    words.concat()
}

fn words_of(text: &[u8]) -> Vec<&[u8]> {
    let is_letter = |byte: &u8| byte.is_ascii_alphanumeric() || *byte == b'_' || !byte.is_ascii();
    text.chunk_by(|one, next| is_letter(one) && is_letter(next)).collect()
}

fn pick<'a, T>(random: &mut ChaCha8Rng, among: &'a [T]) -> &'a T {
    among.choose(random).expect("there is something to pick")
}

fn stretch<'a, T>(random: &mut ChaCha8Rng, of: &'a [T], length_max: usize) -> &'a [T] {
    let rest = &of[random.random_range(0..=of.len())..];
    &rest[..rest.len().min(random.random_range(0..=length_max))]
}
