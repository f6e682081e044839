"""A consumer that is behind when a table and its enum are dropped is sent internal numbers, such as 35184372088832, in place of
the labels.

Class: wrong
Promise: docs/replication.md: "A consumer gets every published change, or an error." "A dropped table's last changes still
come."
Cause: crates/sql/src/catalog/publication.rs, former_storages, keeps a table whose types are gone as an outline, and says that
"any change that needs them is refused". Nothing refuses it: crates/value/src/user_type.rs, Type::revive, passes the stored
rank through for Form::Outline, and crates/sql/src/replication/pgoutput.rs, Writer::change, writes that as text. A subscriber
with a text column stores the number, and one with the enum stops for good with "invalid input value for enum". The usual way
to take a label out of an enum (a new type, ALTER COLUMN ... TYPE, DROP TYPE) leaves such a storage too, so it needs no DROP
TABLE. Nor does it need a slow consumer: at 50 inserts a second, that migration stopped a connected subscriber three times of
three.
Right outcome: the consumer is sent the label, or gets 55T04.
"""

import re
import select
import time

import psycopg2.extras
from defaults import attempt, cluster, connect, not_staged, sql, verdict


def sent_for_first_row(site, name, migration):
    """The value of `stage` in the first insert that a slot sends after the migration, or else the SQLSTATE."""
    a = connect(site)
    sql(
        a,
        f"CREATE TYPE {name}_stage AS ENUM ('held', 'booked', 'void'); CREATE TABLE {name} (id integer PRIMARY KEY, stage {name}_stage)",
    )
    sql(a, f"CREATE PUBLICATION {name} FOR TABLE {name}")
    stream = psycopg2.connect(site["dsn"], connection_factory=psycopg2.extras.LogicalReplicationConnection).cursor()
    stream.create_replication_slot(name, output_plugin="pgoutput")
    sql(a, f"INSERT INTO {name} VALUES (1, 'booked')")
    if isinstance(refusal := attempt(a, migration.format(name)), str):
        not_staged(f"the migration got {refusal}")
    deadline = time.monotonic() + 15
    try:
        stream.start_replication(name, options={"proto_version": "1", "publication_names": name})
        while time.monotonic() < deadline:
            if not (message := stream.read_message()):
                select.select([stream], [], [], 0.2)
            elif message.payload[:1] == b"I":
                return re.search(rb"t\0\0\0.(\w+)$", message.payload, re.DOTALL)[1].decode()
    except psycopg2.Error as error:
        return error.pgcode


RETYPE = "CREATE TYPE {0}_new AS ENUM ('held', 'booked'); ALTER TABLE {0} ALTER stage TYPE {0}_new USING stage::text::{0}_new; DROP TYPE {0}_stage"
with cluster("[sites]\nA = 1\n") as (folder, sites):
    control = sent_for_first_row(sites["A"], "kept", "DROP TABLE {0}")
    dropped = sent_for_first_row(sites["A"], "dropped", "DROP TABLE {0}; DROP TYPE {0}_stage")
    retyped = sent_for_first_row(sites["A"], "retyped", RETYPE)
if control != "booked":
    not_staged(f"with the type kept, the slot sent {control}")
verdict(
    not {dropped, retyped} <= {"booked", "55T04"},
    f"for 'booked' the slot sent {control} if the type was kept, {dropped} if it went with its table, and {retyped} if it was replaced",
)
