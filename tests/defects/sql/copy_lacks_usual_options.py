#!/usr/bin/python3
"""COPY refuses the options with which people load a spreadsheet's file. Each case has the rows or the error that it is due."""

import io

import psycopg2
from defaults import cluster, connect, sql, verdict

CASES = [
    ("(FORMAT csv, HEADER MATCH)", b"id,name,note\n1,a,b\n", [(1, "a", "b")]),
    ("(note, id) (HEADER MATCH)", b"note\tid\nb\t1\n", [(1, None, "b")]),
    ("(FORMAT csv, HEADER MATCH)", b"id,note,name\n1,a,b\n", "22P04"),
    ("(FORMAT csv, HEADER MATCH)", b"id,name\n1,a,b\n", "22P04"),
    ("(FORMAT csv, ENCODING 'LATIN1')", b"1,G\xf6teborg,\x80\n", [(1, "G\u00f6teborg", "\x80")]),
    ("(ENCODING 'WIN1252')", b"1\tG\xf6teborg\t\x80\n", [(1, "G\u00f6teborg", "\u20ac")]),
    ("(ENCODING 'WIN1252')", b"1\ta\t\x81\n", "22P05"),
    ("(FORMAT csv, FORCE_NULL (note))", b'1,"",""\n', [(1, "", None)]),
    ("(FORMAT csv, FORCE_NOT_NULL (name))", b"1,,\n", [(1, "", None)]),
    ("(FORMAT csv, NULL 'x', FORCE_NULL (name, note), FORCE_NOT_NULL (name, note))", b'1,x,"x"\n', [(1, "x", None)]),
    ("(id, name) (FORMAT csv, FORCE_NULL (note))", b"1,a\n", "42P10"),
    ("(FORCE_NULL (note))", b"1\ta\tb\n", "0A000"),
]

with cluster("[sites]\nA = 1\n") as (_, sites):
    a, wrong = connect(sites["A"]), {}
    sql(a, "CREATE TABLE calls (id int PRIMARY KEY, gone int, name text, note text); ALTER TABLE calls DROP gone")
    sql(a, "CREATE TABLE sums (id int PRIMARY KEY, twice int GENERATED ALWAYS AS (id * 2) STORED, note text)")
    a.cursor().copy_expert("COPY sums FROM STDIN (FORMAT csv, HEADER MATCH, FORCE_NULL (note))", io.StringIO('id,note\n1,""\n'))
    if (rows := sql(a, "SELECT * FROM sums")) != [(1, 2, None)]:
        wrong["a generated column"] = rows
    for clauses, data, due in CASES:
        before, _, options = clauses.partition(") (")
        statement = f"COPY calls {before}) FROM STDIN ({options}" if options else f"COPY calls FROM STDIN {clauses}"
        try:
            a.cursor().copy_expert(statement, io.BytesIO(data))
            answer = sql(a, "DELETE FROM calls RETURNING *")
        except psycopg2.Error as error:
            answer = error.pgcode
        if answer != due:
            wrong[statement, data] = answer
verdict(bool(wrong), f"{len(wrong)} of {len(CASES)} differ: {wrong}")
