//! What a role with few privileges can learn from its errors.

use super::*;

#[test]
fn a_broken_constraint_shows_no_values_to_a_role_that_may_not_read_them() {
    let (cluster, mut wire, _) = start();
    let schema =
        "CREATE TABLE pay (id integer PRIMARY KEY, grade integer NOT NULL, amount integer, UNIQUE (grade, amount));
        CREATE TABLE slips (pay integer REFERENCES pay);
        INSERT INTO pay VALUES (1, 1, 900), (2, 2, 900); INSERT INTO slips VALUES (1);
        CREATE ROLE clerks; GRANT UPDATE, DELETE ON pay TO clerks";
    cluster.try_sql("A", schema).unwrap();
    let mut clerk = log_in_as(&cluster, "A", "clerk", "clerks");
    for may_read in [false, true] {
        for (write, code) in
            [("UPDATE pay SET grade = NULL", 23502), ("UPDATE pay SET grade = 1", 23505), ("DELETE FROM pay", 23503)]
        {
            clerk.check(write, &format!("!{code}; idle"));
            assert_eq!(clerk.error.contains_key(&'D'), may_read, "{:?}", clerk.error);
        }
        wire.check("GRANT SELECT ON pay TO clerks", "GRANT; idle");
    }
}
