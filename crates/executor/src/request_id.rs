//! Request ids: idempotency keys, which let a client repeat a transaction whose outcome it does not know.
//!
//! A used id is an ordinary row, read and written inside the transaction that it names. So the id is used up exactly
//! when that transaction commits, it survives whatever the transaction survives, and two attempts that race are put in
//! order like any two writers of one row. The row holds the answers, for a repeat, and a [`Fingerprint`] of the
//! statements, so that another request under the same id is told so and does not get those answers.

use bytes::Bytes;
use minicbor::{Decode, Encode};
use tidemark_base::{Access, Fragment, Position, Row, Stop, adapter, encoding};

use crate::program::{Digest, digest, encode};
use crate::{Answer, Call, End, Identity, Input, Report, errors};

/// This many calls have a digest each. Any later ones share one more, so that a used id stays small.
const SEPARATE_DIGESTS_MAX: usize = 15;

#[derive(Clone, Debug, Encode, Decode)]
pub struct RequestId {
    #[n(0)]
    name: String,
    #[n(1)]
    fingerprint: Fingerprint,
    /// Whether a repeat gets the first answers. If not, it gets `55T05`.
    #[n(2)]
    repeats_answers: bool,
    /// Set if the transaction only read, and so has already run on the client's node.
    #[n(3)]
    read: Option<Box<FinishedRead>>,
}

/// Identifies the statements and parameters of a transaction.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(transparent)]
struct Fingerprint(Vec<Digest>);

#[derive(Clone, Debug, Encode, Decode)]
struct FinishedRead {
    #[n(0)]
    position: Position,
    #[cbor(n(1), with = "adapter")]
    encoded_answers: Bytes,
}

/// The start of the row for a used id. The encoded answers follow it.
#[derive(Encode, Decode)]
struct Header {
    #[n(0)]
    fingerprint: Fingerprint,
    /// The position of a transaction that only read. One that wrote has the row's own position.
    #[n(1)]
    read_at: Option<Position>,
}

impl RequestId {
    /// `calls` are all that the transaction has made so far.
    pub fn new(name: String, calls: &[Call], repeats_answers: bool) -> Self {
        Self { name, fingerprint: Fingerprint::of(calls), repeats_answers, read: None }
    }

    /// For a program without calls, which records that a read-only transaction gave `answers` at `position`.
    pub fn for_read(self, position: Position, answers: &[Answer]) -> Self {
        let encoded_answers = self.encode_kept(answers);
        Self { read: Some(Box::new(FinishedRead { position, encoded_answers })), ..self }
    }

    /// Each role has ids of its own. An id has no zero byte, so with one at its end no key is a prefix of another.
    pub(crate) fn key(&self, identity: Option<&Identity>, access: &dyn Access) -> Bytes {
        let role = identity.map_or(0, |identity| identity.serial).to_be_bytes();
        let requests = Fragment::requests(access.placement().owner_of(access.site()));
        requests.key(&[&role, self.name.as_bytes(), &[0]].concat())
    }

    /// Looks under `key`, and then among the ids that this site has inherited from retired ones.
    fn find(key: &[u8], access: &mut dyn Access) -> Result<Option<Row>, Stop> {
        let (placement, site) = (access.placement(), access.site());
        let inherited = placement.homes_written_by(site).skip(1).map(|it| Fragment::requests(placement.owner_of(it)));
        let held = inherited.filter(|&it| it != Fragment::of(key) && placement.holding(site, it).is_some());
        let others: Vec<_> = held.map(|fragment| fragment.key(&key[Fragment::BYTES..])).collect();
        for key in [key].into_iter().chain(others.iter().map(|key| &key[..])) {
            if let Some(row) = access.get(key)? {
                return Ok(Some(row));
            }
        }
        Ok(None)
    }

    /// The report for an attempt whose id is used already, if it is.
    ///
    /// An attempt that is about to commit must have the same calls as the first. Any other has shown only its first few
    /// calls, and counts as a repeat if the first attempt began with those.
    pub(crate) fn look_up(&self, key: &[u8], commits: bool, access: &mut dyn Access) -> Result<Option<Report>, Stop> {
        let Some(row) = Self::find(key, access)? else { return Ok(None) };
        let Ok((first, answers)) = encoding::decode_first::<Header>(&row.value) else {
            return Ok(Some(Report::failed(errors::internal("the record of this request id cannot be read"))));
        };
        let position = first.read_at.unwrap_or(row.position);
        let is_identical = self.fingerprint == first.fingerprint;
        let is_repeat = is_identical || (!commits && self.fingerprint.is_prefix_of(&first.fingerprint));
        let answers = (is_identical && self.repeats_answers).then(|| encoding::decode(answers).ok()).flatten();
        let end = if is_repeat { End::Repeat(position) } else { End::RequestIdTaken(position) };
        Ok(Some(Report { answers: answers.unwrap_or_default(), end }))
    }

    /// Uses the id up, provided that the run commits.
    pub(crate) fn record(&self, key: Bytes, answers: &[Answer], access: &mut dyn Access) -> Result<(), Stop> {
        let read = self.read.as_deref();
        let header = Header { fingerprint: self.fingerprint.clone(), read_at: read.map(|read| read.position) };
        let answers = read.map_or_else(|| self.encode_kept(answers), |read| read.encoded_answers.clone());
        access.put(key, [encode(&header), answers].concat().into()).map(drop)
    }

    fn encode_kept(&self, answers: &[Answer]) -> Bytes {
        encode(&if self.repeats_answers { answers } else { &[] })
    }
}

impl Fingerprint {
    /// It covers what the client asked for, but not the protocol or formats that it used, which a retry may change.
    fn of(calls: &[Call]) -> Self {
        fn asked(call: &Call) -> (&str, &Input) {
            (&call.statement.text, &call.input)
        }
        let (first, rest) = calls.split_at(calls.len().min(SEPARATE_DIGESTS_MAX));
        let of_rest = (!rest.is_empty()).then(|| digest(&rest.iter().map(asked).collect::<Vec<_>>()));
        Self(first.iter().map(|call| digest(&asked(call))).chain(of_rest).collect())
    }

    /// As far as the separate digests can tell.
    fn is_prefix_of(&self, whole: &Self) -> bool {
        self.0.len() <= whole.0.len() && self.0.iter().zip(&whole.0).take(SEPARATE_DIGESTS_MAX).all(|(a, b)| a == b)
    }
}

#[cfg(test)]
mod tests {
    use tidemark_value::Value;

    use super::*;
    use crate::Statement;

    fn fingerprint(parameters: impl IntoIterator<Item = i64>) -> Fingerprint {
        let call = |number| Call::new(Statement::plain("SELECT $1"), Input::Parameters(vec![Value::Int(number)]));
        Fingerprint::of(&parameters.into_iter().map(call).collect::<Vec<_>>())
    }

    #[test]
    fn a_fingerprint_covers_every_call_and_recognizes_the_first_few() {
        let whole = fingerprint(0..40);
        assert_eq!(whole, fingerprint(0..40));
        assert_ne!(whole, fingerprint(0..39));
        assert_ne!(whole, fingerprint((0..39).chain([0])));
        assert!([1, 15, 20].iter().all(|&count| fingerprint(0..count).is_prefix_of(&whole)));
        assert!(!fingerprint([0, 2]).is_prefix_of(&whole));
        assert!(!fingerprint(0..3).is_prefix_of(&fingerprint(0..2)));
    }
}
