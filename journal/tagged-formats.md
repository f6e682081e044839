# Numbered fields on disk and on the wire

**The problem.** Log entries, stored records and messages were in postcard, which writes fields one after another with
nothing to tell them apart. Any new field broke every data folder and every peer, and peers demanded the same version.
The catalog had already grown `TableV1`, `TableV2` and `TableV3` to get round that. A rolling upgrade was impossible.

**The options.** Each was timed on an entry with 8 bookings (two writes and an answer each) and on a packet with the
same 8 updates. Postcard and minicbor ran on the real types; prost ran on a hand-written mirror of the entry. These are
the least of 300 runs of a release build on a busy machine, so they are rough. Encoding includes a pass to measure.

| | entry: bytes | encode | decode | packet: bytes | encode | decode |
| --- | --- | --- | --- | --- | --- | --- |
| postcard, as before | 2,258 | 0.92 µs | 2.1 µs | 1,743 | 0.59 µs | 1.5 µs |
| **minicbor, numbered arrays** | 2,477 | 1.06 µs | 3.1 µs | 1,863 | 0.62 µs | 1.6 µs |
| prost | 2,479 | 1.81 µs | 2.9 µs | | | |

- **prost** has no enum with fields, no newtype and no required message. About 130 types would each need a mirror and two
  conversions, which the figures above leave out. It measures every nested message again at each level.
- **minicbor** derives on the types as they are. Its arrays cost a byte for each struct. Its maps would cost another for
  each field, and gain only where most fields are absent, so they were not tried.
- **serde with named fields** (CBOR or MessagePack) was not tried: every write would carry the names, and renaming a
  field would break the format.

**The choice** is minicbor. The entry's decoding is the largest cost, at 0.13 µs more for each booking at each member that
decodes it: under 1% of one core for 25,000 a second at two followers each. Entries are 10% larger and packets 7%. A row's
header in the store grew from 3 bytes to 4. The identity file stays JSON, whose fields have names.

**Versions.** Each greeting gives the oldest and the newest version that its sender speaks, and the two use the highest
that both do. The proofs cover both greetings, so neither range can be altered unnoticed. Only version 4 exists so far.
The release that adds version 5 must also carry the agreed version to the code that decides what to send.

**Hostile bytes.** serde reserved up to a megabyte for each open list on the word of its length. minicbor reserves
nothing, so the fuzzer's allowance fell from 4 MiB to 64 KiB. It skips unknown items without recursion. The one type that
contains itself is a SQL value, and postcard would follow nested arrays to any depth; a nested array is now refused.

**Traps**, of which the first two were found by reading the derive macro:

- `#[cbor(flat)]` saves a byte for each variant, but its decoder does not skip fields that a later release adds to a
  variant that had none. Only `Value`, of which an answer has thousands, is flat.
- An unknown variant anywhere inside an `Option` field is turned into `None`, after skipping one item from wherever the
  decoder stopped. That is not safe to rely on, and so a new variant always needs a new version (CONTRIBUTING.md).
- The fuzzer of peers now replaces whole CBOR numbers, and at once found a tick so large that the late lane's phases
  overflowed. That arithmetic saturates now.
- Postcard could not tell a string from bytes, and one test sent the one and expected the other.
