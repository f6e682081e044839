//! Logins, and sequences of messages and session commands, that must do what they do in PostgreSQL.

use super::*;

#[test]
fn a_login_to_another_database_is_refused() {
    let (cluster, ..) = start();
    let shadow = format!("{}/shadow", cluster.dsn("A-1").strip_suffix("/tidemark").unwrap());
    assert_eq!(Wire::log_in(&shadow, &[]).1, "!3D000; gone");
}

#[test]
fn a_sync_that_comes_while_a_flush_is_being_answered_is_read() {
    let (_cluster, mut wire, mut other) = start();
    other.value("SELECT pg_advisory_lock(1)");
    wire.statement("SELECT pg_advisory_lock(2), pg_advisory_lock(1)", &[]).message(b'H', &[]).send();
    // Once it has the first lock, the statement is under way.
    eventually(|| other.value("SELECT pg_try_advisory_xact_lock(2)"), |is_free| is_free == "f");
    wire.message(b'S', &[]).send();
    other.value("SELECT pg_advisory_unlock(1)");
    assert!(wire.replies().ends_with("SELECT 1; idle"));
}
