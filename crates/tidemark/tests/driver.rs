//! A stock driver's own habits: binary values, binary COPY, and portals.

mod support;

use std::time::{Duration, SystemTime};

use postgres::binary_copy::{BinaryCopyInWriter, BinaryCopyOutIter};
use postgres::fallible_iterator::FallibleIterator;
use postgres::types::Type;
use postgres::{Client, NoTls};
use support::Cluster;

const SCHEMA: &str = "CREATE TABLE t (owner text, id integer, at timestamptz, data bytea, PRIMARY KEY (owner, id))";
const TYPES: [Type; 4] = [Type::TEXT, Type::INT4, Type::TIMESTAMPTZ, Type::BYTEA];

#[test]
fn a_large_transaction_of_binary_values_goes_in_and_comes_back() {
    let cluster = Cluster::start("[sites]\nA = 1\n", SCHEMA);
    let mut client = Client::connect(&cluster.dsn("A"), NoTls).unwrap();
    let (at, data) = (SystemTime::UNIX_EPOCH + Duration::from_micros(1_700_000_000_123_456), vec![0xff_u8; 340]);
    client.batch_execute("SET statement_timeout = '2min'").unwrap();

    // Both of the sizes that users are promised: 100,000 rows and 32 MiB.
    let mut transaction = client.transaction().unwrap();
    let mut writer = BinaryCopyInWriter::new(transaction.copy_in("COPY t FROM STDIN BINARY").unwrap(), &TYPES);
    (0..100_000).for_each(|id: i32| writer.write(&[&"A", &id, &at, &data]).unwrap());
    assert_eq!(writer.finish().unwrap(), 100_000);
    let portal =
        transaction.bind("SELECT id, at FROM t WHERE owner = $1 AND id = ANY($2)", &[&"A", &vec![3, 5, 8]]).unwrap();
    let rows = transaction.query_portal(&portal, 2).unwrap();
    assert_eq!(rows.iter().map(|row| (row.get(0), row.get(1))).collect::<Vec<_>>(), [(3, at), (5, at)]);
    transaction.commit().unwrap();

    let rows = BinaryCopyOutIter::new(client.copy_out("COPY t TO STDOUT BINARY").unwrap(), &TYPES);
    assert_eq!(rows.filter(|row| Ok(row.get::<&[u8]>(3) == data)).count().unwrap(), 100_000);
}
