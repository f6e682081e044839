"""Which owners' views and functions `tidemark import` takes, and the way past a table's trigger.

Promise: docs/moving.md: they are refused "unless their owner is `postgres`, is an administrator here, or owns all the tables of
the dump and the cluster has no others". Of a trigger: "Disable it for the import."
"""

from defaults import attempt, cluster, connect, sql, tidemark, verdict

TABLE = "CREATE TABLE public.t (n integer);\nALTER TABLE public.t OWNER TO {};\n"
VIEW = "CREATE VIEW public.v AS SELECT 1 AS n;\nALTER TABLE public.v OWNER TO {};\n"
FUNCTION = "CREATE FUNCTION public.f() RETURNS integer LANGUAGE sql SECURITY DEFINER AS 'SELECT 1';\nALTER FUNCTION public.f() OWNER TO {};\n"
SEQUENCE = "CREATE SEQUENCE public.s;\nALTER TABLE public.s OWNER TO {};\n"
TRIGGER = """CREATE FUNCTION twice() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.n := 2 * NEW.n; RETURN NEW; END';
CREATE TRIGGER twice BEFORE INSERT ON other FOR EACH ROW EXECUTE FUNCTION twice()"""


def is_taken(text, *options):
    with open(path := f"{folder}/../dump.sql", "w") as file:
        file.write(text)
    return tidemark(folder, "import", path, *options).returncode == 0


def misjudged(cases):
    return [text for text, is_right in cases if is_taken(text, "--dry-run") != is_right]


with cluster("[sites]\nA = 1\n", "--memory", "256") as (folder, sites):
    admin = connect(sites["A"])
    sql(admin, "CREATE ROLE app IN ROLE tidemark_writer; CREATE ROLE boss IN ROLE tidemark_admin; CREATE ROLE root SUPERUSER")
    all_of_app = TABLE.format("app") + VIEW.format("app") + FUNCTION.format("app")
    wrong = misjudged(
        [
            (all_of_app, True),
            (TABLE.format("app") + SEQUENCE.format("guest"), True),
            *[(TABLE.format("app") + VIEW.format(owner), True) for owner in ("postgres", "boss", "root", "tidemark")],
            (TABLE.format("postgres") + VIEW.format("app"), False),
            (TABLE.format("app") + FUNCTION.format("guest"), False),
            ("SET SESSION AUTHORIZATION 'app';\nCREATE VIEW public.v AS SELECT 1 AS n;\n", False),
            ("SET ROLE app;\nCREATE VIEW public.v AS SELECT 1 AS n;\n", False),
        ]
    )
    sql(admin, f"CREATE TABLE other (n integer); {TRIGGER}")
    rows = "COPY public.other (n) FROM stdin;\n7\n\\.\n"
    wrong += misjudged([(all_of_app, False), (TABLE.format("app"), True), (rows, False)])
    sql(admin, "ALTER TABLE other DISABLE TRIGGER USER")
    imported = is_taken(rows), attempt(admin, "TABLE other")
    verdict(bool(wrong) or imported != (True, [(7,)]), f"it misjudged {wrong}, and past a disabled trigger gave {imported}")
