#!/usr/bin/python3
"""COPY refuses the options with which people load a spreadsheet's file (sql/src/syntax/lower/copy.rs), and dates with a month's name.

These are clean refusals, with 0A000, so they are gaps and break no promise. HEADER MATCH is PostgreSQL's one guard against columns in another order.
In PostgreSQL 15 each case loads the one row below.
"""

import io

import psycopg2
from common import cluster, connect, sql, verdict

DUE = [(1, "G\u00f6teborg", "2027-03-04", None)]
ROW = "1,G\u00f6teborg,2027-03-04,\n"
CASES = {
    "HEADER MATCH": (", HEADER MATCH", ("id,name,sails,price\n" + ROW).encode()),
    "LATIN1": (", ENCODING 'LATIN1'", ROW.encode("latin-1")),
    "WIN1252": (", ENCODING 'WIN1252'", ROW.encode("cp1252")),
    "FORCE_NULL": (", FORCE_NULL (price)", ROW.replace(",\n", ',""\n').encode()),
    "FORCE_NOT_NULL": (", FORCE_NOT_NULL (name)", ROW.encode()),
    "4 Mar 2027": ("", ROW.replace("2027-03-04", "4 Mar 2027").encode()),
    "04-MAR-2027": ("", ROW.replace("2027-03-04", "04-MAR-2027").encode()),
}

with cluster("[sites]\nA = 1\n", "--memory", "256") as (folder, sites):
    a, wrong = connect(sites["A"]), {}
    sql(a, "CREATE TABLE calls (id int PRIMARY KEY, name text, sails date, price numeric)")
    for name, (options, data) in CASES.items():
        try:
            a.cursor().copy_expert(f"COPY calls FROM STDIN (FORMAT csv{options})", io.BytesIO(data))
            answer = sql(a, "DELETE FROM calls RETURNING id, name, sails::text, price")
        except psycopg2.Error as error:
            answer = error.pgcode
        if answer != DUE:
            wrong[name] = answer
    verdict(bool(wrong), f"{len(wrong)} of {len(CASES)} differ: {wrong}")
