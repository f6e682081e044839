//! A consumer of `pgoutput` that shows each transaction as a line, and checks the order of the LSNs.

use std::collections::BTreeMap;

use bytes::Buf;

use crate::support::wire::Wire;

pub struct Consumer {
    pub wire: Wire,
    tables: BTreeMap<u32, String>,
    /// Where the last transaction ended.
    pub end: u64,
    /// That of the last keepalive.
    pub told: u64,
}

pub fn connect(dsn: &str) -> Wire {
    let (wire, replies) = Wire::log_in(dsn, &[("replication", "database")]);
    assert!(replies.ends_with("idle"), "{replies}");
    wire
}

/// Returns the name of its snapshot, which lasts as long as `wire` stays idle.
#[track_caller]
pub fn create_slot(wire: &mut Wire, name: &str) -> String {
    let row = wire.value(&format!("CREATE_REPLICATION_SLOT {name} LOGICAL pgoutput"));
    row.split([',', '|', ' ']).find(|field| field.contains('-')).unwrap().to_owned()
}

impl Consumer {
    /// An error is its SQLSTATE and its message.
    pub fn start(dsn: &str, slot: &str, publications: &str, from: u64) -> Result<Self, String> {
        let mut wire = connect(dsn);
        let (from, options) = (format!("{:X}/{:X}", from >> 32, from as u32), "proto_version '1', publication_names");
        wire.query(&format!("START_REPLICATION SLOT {slot} LOGICAL {from} ({options} '{publications}')")).send();
        match wire.receive() {
            Some((b'W', _)) => Ok(Self { wire, tables: BTreeMap::new(), end: 0, told: 0 }),
            other => Err(failure(other)),
        }
    }

    /// As `I t(1,a) D t(2,-)`.
    pub fn next(&mut self) -> Result<String, String> {
        let (mut changes, mut last, mut commit) = (Vec::new(), self.end, 0);
        loop {
            let Some((lsn, message)) = self.message()? else { continue };
            let (kind, mut body) = (char::from(message[0]), &message[1..]);
            if "IUDT".contains(kind) {
                assert!(last < lsn && lsn < commit && self.told < commit, "each change has an LSN of its own");
                last = lsn;
            }
            match kind {
                'B' => commit = body.get_u64(),
                'R' => {
                    let oid = body.get_u32();
                    self.tables
                        .insert(oid, String::from_utf8(body.split(|&it| it == 0).nth(1).unwrap().into()).unwrap());
                }
                'Y' => {}
                'T' => {
                    let (count, _options) = (body.get_u32(), body.get_u8());
                    changes.extend((0..count).map(|_| format!("T {}", self.tables[&body.get_u32()])));
                }
                'C' => {
                    assert_eq!((body.get_u8(), body.get_u64(), body.get_u64()), (0, commit, lsn));
                    self.end = lsn;
                    return Ok(changes.join(" "));
                }
                _ => {
                    let (table, _tuple) = (&self.tables[&body.get_u32()], body.get_u8());
                    let values = Vec::from_iter((0..body.get_u16()).map(|_| value(&mut body)));
                    changes.push(format!("{kind} {table}({})", values.join(",")));
                }
            }
        }
    }

    #[track_caller]
    pub fn expect(&mut self, transactions: &[&str]) {
        transactions.iter().for_each(|expected| assert_eq!(self.next().as_deref(), Ok(*expected)));
    }

    /// Waits for a keepalive that is past the last transaction.
    pub fn await_keepalive(&mut self) {
        while self.told <= self.end {
            assert_eq!(self.message(), Ok(None));
        }
    }

    pub fn confirm(&mut self, lsn: u64) {
        let lsn = lsn.to_be_bytes();
        self.wire.message(b'd', &[b"r", &lsn, &lsn, &lsn, &[0; 9]]).send();
    }

    /// Returns once the slot is free, and has what was confirmed.
    pub fn finish(mut self) {
        let replies = self.wire.message(b'c', &[]).replies();
        assert!(replies.ends_with("copy done; COPY 0; START_REPLICATION; idle"), "{replies}");
    }

    fn message(&mut self) -> Result<Option<(u64, Vec<u8>)>, String> {
        match self.wire.receive() {
            Some((b'd', body)) if body[0] == b'w' => Ok(Some(((&body[1..]).get_u64(), body[25..].to_vec()))),
            Some((b'd', body)) => {
                self.told = (&body[1..]).get_u64();
                if body[17] == 1 {
                    self.confirm(0);
                }
                Ok(None)
            }
            other => Err(failure(other)),
        }
    }
}

fn value(body: &mut &[u8]) -> String {
    if body.get_u8() == b'n' {
        return "-".into();
    }
    let length = body.get_u32() as usize;
    String::from_utf8(body.copy_to_bytes(length).into()).unwrap()
}

fn failure(message: Option<(u8, Vec<u8>)>) -> String {
    let Some((b'E', body)) = message else { return format!("gone: {message:?}") };
    let field =
        |code| body.split(|&it| it == 0).find_map(|it| it.strip_prefix(&[code])).map(String::from_utf8_lossy).unwrap();
    format!("{}: {}", field(b'C'), field(b'M'))
}
