//! How an object is stored: compressed, encrypted if there is a key, and checked together with its name.
//!
//! ```text
//! "TMAR" | version | 0 | compressed                                     | crc32 of the name and all before
//! "TMAR" | version | 1 | salt (32) | compressed, under AES-256-GCM | tag | the same
//! ```
//!
//! Each object has a key of its own, derived from the salt, so no number of objects wears the key out. The checksum tells damage
//! from a wrong key.

use std::path::Path;

use anyhow::{Context, anyhow, bail, ensure};
use bytes::Bytes;
use ring::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce};
use ring::hkdf::{HKDF_SHA256, Salt};
use ring::rand::{SystemRandom, generate};

const MAGIC: &[u8; 4] = b"TMAR";
/// Of the whole layout. It rises whenever an older program could misread an archive, and every earlier one stays readable.
const VERSION: u8 = 1;
pub const DAMAGED: &str = "it is damaged";
const SALT_BYTES: usize = 32;

pub struct Key([u8; 32]);

impl Key {
    pub fn read(path: &Path) -> anyhow::Result<Self> {
        let (shown, mut key) = (path.display(), [0; 32]);
        let text = std::fs::read(path).with_context(|| format!("cannot read the key file {shown}"))?;
        let is_key = hex::decode_to_slice(text.trim_ascii(), &mut key).is_ok();
        ensure!(is_key, "{shown} must hold 64 hexadecimal digits, as from `openssl rand -hex 32`");
        Ok(Self(key))
    }

    /// Tells keys apart, and says nothing of them.
    pub fn fingerprint(&self) -> String {
        let key = ring::hmac::Key::new(ring::hmac::HMAC_SHA256, &self.0);
        hex::encode(&ring::hmac::sign(&key, b"tidemark fingerprint").as_ref()[..4])
    }

    fn for_object(&self, salt: &[u8]) -> (LessSafeKey, Nonce) {
        let secret = Salt::new(HKDF_SHA256, salt).extract(&self.0);
        let key = secret.expand(&[b"tidemark archive"], &AES_256_GCM).expect("a key is short enough");
        (LessSafeKey::new(key.into()), Nonce::assume_unique_for_key([0; 12]))
    }
}

pub fn seal(key: Option<&Key>, name: &str, contents: &[u8]) -> Vec<u8> {
    let mut body = lz4_flex::compress_prepend_size(contents);
    let mut sealed = [&MAGIC[..], &[VERSION, key.is_some().into()]].concat();
    if let Some(key) = key {
        let salt: [u8; SALT_BYTES] = generate(&SystemRandom::new()).expect("the system has randomness").expose();
        let (key, nonce) = key.for_object(&salt);
        key.seal_in_place_append_tag(nonce, Aad::from(name), &mut body).expect("an object is far below 64 GiB");
        sealed.extend(salt);
    }
    sealed.extend(body);
    sealed.extend(checksum(name, &sealed));
    sealed
}

pub fn unseal(key: Option<&Key>, name: &str, sealed: &[u8]) -> anyhow::Result<Bytes> {
    let damaged = || anyhow!(DAMAGED);
    let checked = sealed.split_last_chunk().filter(|&(rest, sum)| checksum(name, rest) == *sum);
    let Some([version, is_encrypted, body @ ..]) = checked.and_then(|(rest, _)| rest.strip_prefix(MAGIC)) else {
        return Err(damaged());
    };
    ensure!(*version <= VERSION, "it has layout {version}, from a later release; use the release that wrote it");
    let expand = |body: &[u8]| lz4_flex::decompress_size_prepended(body).map(Bytes::from).map_err(|_| damaged());
    match (key, *is_encrypted != 0) {
        (None, false) => expand(body),
        (None, true) => bail!("it is encrypted, and no key file was given"),
        (Some(_), false) => bail!("it is not encrypted, although a key file was given"),
        (Some(key), true) => {
            let (salt, body) = body.split_at_checked(SALT_BYTES).ok_or_else(damaged)?;
            let ((key, nonce), mut body) = (key.for_object(salt), body.to_vec());
            let opened = key.open_in_place(nonce, Aad::from(name), &mut body);
            expand(opened.map_err(|_| anyhow!("it was encrypted with another key, or has been altered"))?)
        }
    }
}

fn checksum(name: &str, bytes: &[u8]) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(name.as_bytes());
    hasher.update(bytes);
    hasher.finalize().to_be_bytes()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_same_bytes_name_and_key_open() {
        let (key, other) = (Key([1; 32]), Key([2; 32]));
        for key in [None, Some(&key)] {
            let sealed = seal(key, "a", b"a booking");
            assert_eq!(unseal(key, "a", &sealed).unwrap(), &b"a booking"[..]);
            assert_eq!(sealed.windows(7).any(|it| it == b"booking"), key.is_none());
            assert!(unseal(key, "b", &sealed).is_err() && unseal(Some(&other), "a", &sealed).is_err());
            for at in 0..sealed.len() {
                let mut damaged = sealed.clone();
                damaged[at] ^= 1;
                assert!(unseal(key, "a", &damaged).is_err() && unseal(key, "a", &sealed[..at]).is_err());
            }
        }
    }

    #[test]
    fn a_later_layout_is_not_taken_for_damage() {
        let mut later = b"TMAR\x02\x00".to_vec();
        later.extend(checksum("a", &later));
        assert!(unseal(None, "a", &later).unwrap_err().to_string().contains("later release"));
    }
}
