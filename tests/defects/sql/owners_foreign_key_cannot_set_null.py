#!/usr/bin/python3
"""A foreign key that includes the owner column, as docs/tables.md advises, cannot have ON DELETE SET NULL.

The plain form would also set the owner to NULL, and so fails with 23502, as in PostgreSQL. PostgreSQL 15's cure, a list of the columns to set, gets 0A000.
That is a clean refusal, but the page says "All the actions". The booking must remain, with no customer.
"""

from defaults import attempt, cluster, connect, verdict

with cluster("[sites]\nA = 1\n", "--memory", "256") as (folder, sites):
    answer = attempt(
        connect(sites["A"]),
        """
        CREATE TABLE customers (port text, id int, PRIMARY KEY (port, id));
        CREATE TABLE bookings (port text, id int, customer int, PRIMARY KEY (port, id),
                               FOREIGN KEY (port, customer) REFERENCES customers ON DELETE SET NULL (customer));
        INSERT INTO customers VALUES ('A', 5); INSERT INTO bookings VALUES ('A', 1, 5);
        DELETE FROM customers; SELECT * FROM bookings""",
    )
    verdict(answer != [("A", 1, None)], f"the answer is {answer}")
