"""A view that hides call 2, and a role that may read only that view."""

from defaults import attempt, connect, not_staged, sql


def reader_of_view(site):
    admin = connect(site)
    sql(
        admin,
        """
        CREATE TABLE calls (port text, id integer, destination text, ref text, price integer, PRIMARY KEY (port, id));
        CREATE TABLE published (port text, id integer, PRIMARY KEY (port, id));
        CREATE VIEW shown AS SELECT c.id, c.ref, c.price FROM calls c JOIN published p ON p.port = c.destination AND p.id = c.id WHERE c.port = 'A'""",
    )
    sql(admin, "INSERT INTO calls VALUES ('A', 1, 'A', '17', 100), ('A', 2, 'A', 'SECRET-4711', 731)")
    sql(admin, "INSERT INTO published SELECT 'A', n FROM generate_series(1, 3000) n WHERE n <> 2")
    sql(admin, "CREATE ROLE guest LOGIN PASSWORD 'a-long-made-up-password'")
    sql(admin, "GRANT SELECT ON shown TO guest")
    guest = connect(site, user="guest", password="a-long-made-up-password")
    seen = attempt(guest, "SELECT id FROM shown"), attempt(guest, "SELECT id FROM calls WHERE port = 'A'")
    if seen != ([(1,)], "42501"):
        not_staged(f"the view and its table gave {seen}")
    return guest
