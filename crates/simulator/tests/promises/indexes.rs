//! Unique indexes, under real sessions.

use tidemark_simulator::Violation;

use crate::cluster::*;

#[test]
fn a_duplicate_is_found_although_a_page_has_room_for_only_one_entry() -> Script {
    let mut mix = mix().with_scripted_sql();
    mix.tuning.sizes.page_bytes = 1;
    let mut cluster = start_with(mix)?;
    let session = cluster.open_session(members(TOP)[0]);
    let mut ask = |query| -> Result<String, Violation> {
        cluster.send_query(session, query)?;
        cluster.run_until(millis(5000), |it| it.replies(session).is_some())?;
        Ok(cluster.replies(session).expect("it is answered"))
    };
    let schema = "CREATE TABLE notes (port text, id integer, n integer, PRIMARY KEY (port, id), UNIQUE (port, n))";
    assert_eq!(ask(schema)?, "CREATE TABLE");
    assert_eq!(ask("INSERT INTO notes VALUES ('TOP', 1, 1), ('TOP', 2, 2)")?, "INSERT 0 2");
    // The row's own entry comes first.
    assert_eq!(ask("UPDATE notes SET n = 2 WHERE port = 'TOP' AND id = 1")?, "!23505");
    Ok(())
}
