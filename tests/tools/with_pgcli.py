"""pgcli's describing commands and its completion, driven without a terminal. Usage: with_pgcli.py URL"""

import sys

from pgcli.completion_refresher import CompletionRefresher
from pgcli.pgcompleter import PGCompleter
from pgcli.pgexecute import PGExecute
from pgspecial.main import PGSpecial
from prompt_toolkit.document import Document

connection, special = PGExecute(dsn=sys.argv[1]), PGSpecial()


def run(text):
    printed = []
    for title, rows, _, status, statement, succeeded, _ in connection.run(text, special):
        assert succeeded, statement
        printed += [title, status, *(rows or [])]
    return " ".join(map(str, printed))


run("""
    CREATE TABLE ports (id serial PRIMARY KEY, code char(5) UNIQUE, fax text);
    CREATE TABLE berths (id serial PRIMARY KEY, port_id integer REFERENCES ports, depth real CHECK (depth > 0));
    CREATE VIEW port_codes AS SELECT code FROM ports;
    CREATE FUNCTION deepest(port integer) RETURNS real LANGUAGE sql AS 'SELECT max(depth) FROM berths WHERE port_id = port';
    ALTER TABLE ports ADD COLUMN name varchar(40), DROP COLUMN fax;
    ALTER TABLE berths RENAME COLUMN port_id TO port""")
for command, expected in [
    (r"\dt", "berths"), (r"\dt+", "berths"), (r"\dv", "port_codes"), (r"\di", "ports_code_key"), (r"\ds", "ports_id_seq"),
    (r"\d ports", "character varying(40)"), (r"\d ports", 'TABLE "berths" CONSTRAINT "berths_port_id_fkey"'),
    (r"\d+ berths", "FOREIGN KEY (port) REFERENCES ports(id)"), (r"\d+ port_codes", "SELECT"), (r"\df", "port integer"),
    (r"\sf deepest", "SELECT max(depth)"), (r"\dn", "public"), (r"\du", "tidemark"), (r"\l", "UTF8"), (r"\dx", "SELECT"),
    (r"\dT", "SELECT"), (r"\dp", "berths"),
]:
    assert expected in run(command), f"{command} prints {run(command)}"

completer = PGCompleter(smart_completion=True, pgspecial=special)
for refresh in CompletionRefresher.refreshers.values():
    refresh(completer, connection)
for typed, expected in [
    ("SELECT * FROM ber", "berths"), ("SELECT * FROM ports WHERE na", "name"), ("SELECT deep", "deepest"),
    ("SELECT * FROM berths JOIN ", "ports ON ports.id = berths.port"),
]:
    offered = [completion.text for completion in completer.get_completions(Document(typed), None)]
    assert any(text.startswith(expected) for text in offered), f"{typed} offers {offered}"
