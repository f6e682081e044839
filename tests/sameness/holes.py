"""The holes of the grammar that depend on the schema. `{!x}` is `bind_x`, which only chooses, and `{x}` is `fill_x`."""

import copy

from catalog import EXACT, PLAIN, Column, Type
from client import DATA
from grammar import RULES
from servers import HOME_TABLES, OWNED_TABLES, SUMMARIES

DEPTH_MAX = 3
NESTING_MAX = 3
COMMON = ["int"] * 6 + ["text"] * 4 + ["numeric", "bool", "timestamptz"] * 2 + list(PLAIN)
NARROWER = {
    "int": ["smallint", "bigint"],
    "numeric": ["numeric(8,2)", "numeric(5,0)"],
    "float": ["real"],
    "text": ["varchar(40)", "varchar(6)", "char(8)"],
    "timestamptz": ["timestamptz(0)"],
}
NAMES = {"owned": OWNED_TABLES, "home": HOME_TABLES, "summary": SUMMARIES}


class Unfit(Exception):
    """The schema has nothing for this alternative."""


def quoted(text):
    return "'" + text.replace("'", "''") + "'"


def comparable(text, type):
    """PostgreSQL has no operator for a domain over an enum."""
    return f"({text}::{type.plain})" if type.kind == "domain" and type.family == "enum" else text, type


class Holes:
    def hole(self, name, *arguments):
        if name in PLAIN:
            return self.expression(PLAIN[name])
        return getattr(self, f"fill_{name}")(*arguments) if name not in RULES else self.rule(name)

    def one_of(self, things):
        if not (things := list(things)):
            raise Unfit
        return self.dice.choice(things)

    def chance(self, share):
        return self.dice.random() < share

    # Tables and their columns.

    def choose_table(self, kinds, tests):
        def fits(table):
            outer, is_owned = self.scope.table, table.has("port")
            facts = {
                "unique": table.is_unique,
                "owned": is_owned,
                "home": not is_owned,
                "lasting": table.kind != "temporary",
                "plain": len(table.shown) == len(table.columns),
                "writable": is_owned or self.scope.is_at_home,
                "alike": outer and outer.has("port") == is_owned,
                "other": outer is not table,
            }
            return table.has("id") and all(facts[test] for test in tests)

        self.scope.outer = copy.copy(self.scope)
        self.scope.table = self.one_of(filter(fits, self.catalog.of_kind(*kinds)))

    def show(self, prefix, columns):
        for column in columns:
            parts = [(f"({prefix}{column.name}).{it.name}", it.type) for it in column.type.fields]
            self.scope.visible += tuple(comparable(*it) for it in [(f"{prefix}{column.name}", column.type), *parts])

    def bind_read(self, *tests, kinds=("table", "temporary", "view", "summary")):
        if self.scope.is_pure:
            raise Unfit
        self.choose_table(kinds, tests)
        self.count += 1
        self.scope.alias = f"t{self.count % 1000}"
        self.bind_columns()

    def bind_write(self, *tests):
        self.bind_read("writable", *tests, kinds=("table", "temporary"))

    def bind_alter(self, *tests):
        self.choose_table(("table",), tests)
        self.scope.alias, self.scope.visible, self.scope.is_pure = "", (), True
        self.show("", self.scope.table.shown)

    def bind_index(self, *tests):
        """As `alter`, for all that can have an index."""
        self.choose_table(("table", "table", "temporary", "summary"), tests)
        self.scope.visible, self.scope.is_pure = (), True
        self.show("", self.scope.table.shown)

    def bind_summary(self):
        self.bind_read(kinds=("summary",))

    def bind_columns(self, alias=None):
        self.show(f"{alias or self.scope.alias}.", self.scope.table.shown)

    def bind_alias(self, alias):
        self.scope.alias = alias
        self.bind_columns()

    def bind_hide(self):
        """Leaves only variables in sight."""
        self.scope.visible = tuple(it for it in self.scope.visible if it[0].lstrip("(").startswith(("v_", "p_")))

    def bind_pure(self):
        self.scope.is_pure = True

    def bind_impure(self):
        self.scope.is_pure = False

    def bind_home(self):
        if not self.scope.is_at_home:
            raise Unfit

    def bind_nest(self):
        self.scope.nesting += 1
        if self.scope.nesting > NESTING_MAX:
            raise Unfit

    def bind_column(self, *tests):
        def fits(column):
            facts = {
                "free": column.is_free,
                "set": column.is_free and not column.is_generated,
                "generated": column.is_generated,
                "scalar": column.type.family != "composite",
                "exact": column.type.family in EXACT and "character(" not in column.type.name,
            }
            return all(facts.get(test, column.type.family == test) for test in tests)

        self.scope.column = self.one_of(filter(fits, self.scope.table.shown))
        self.scope.type = self.scope.column.type

    def bind_has(self, name):
        self.scope.column = self.one_of(column for column in self.scope.table.columns if column.name.startswith(name))

    def bind_targets(self):
        columns = [column for column in self.scope.table.shown if not column.is_generated]
        self.scope.targets = [it for it in columns if not it.is_free or it.is_needed or self.chance(0.7)]

    def fill_table(self):
        return self.scope.table.name

    def fill_alias(self):
        return self.scope.alias

    def fill_column(self):
        return self.scope.column.name

    def fill_outer(self, hole, *arguments):
        """That hole, as it was before the last table was chosen."""
        inner, self.scope = self.scope, self.scope.outer
        try:
            return self.hole(hole, *arguments)
        finally:
            self.scope = inner

    def fill_key(self, alias=None):
        return ", ".join(f"{self.scope.alias}.{name}" if alias else name for name in self.scope.table.key)

    def fill_port(self):
        return "port, " * self.scope.table.has("port")

    def fill_owner(self):
        return self.scope.owner

    def fill_mine(self):
        return f"{self.scope.alias}.port = {self.scope.owner}" if self.scope.table.has("port") else "true"

    def fill_held(self):
        """A condition that keeps to rows which the owner's site holds."""
        if not self.scope.table.has("port") or self.scope.owner != f"'{self.owner}'" or self.chance(0.7):
            return self.fill_mine()
        return f"{self.scope.alias}.port IN ({', '.join(map(quoted, self.layout.held[self.owner]))})"

    def fill_shown(self):
        return ", ".join(f"{self.scope.alias}.{column.name}" for column in self.scope.table.shown)

    def fill_targets(self, alias=None):
        return ", ".join(f"{alias}.{column.name}" if alias else column.name for column in self.scope.targets)

    def fill_row(self, *id):
        """A value for each target. The arguments are the SQL of its id."""
        fixed = {"port": self.scope.owner, "id": " ".join(id) or self.rule("id")}
        return ", ".join(fixed.get(column.name) or self.stored(column.type) for column in self.scope.targets)

    def fill_data(self, format):
        def field(column):
            text = {"port": self.owner, "id": self.rule("id")}.get(column.name) or self.text_of(column.type)
            if column.is_free and self.chance(0.1):
                return "\\N" if format == "text" else ""
            return text.replace("\\", "\\\\") if format == "text" else '"' + text.replace('"', '""') + '"'

        lines = (("\t" if format == "text" else ",").join(map(field, self.scope.targets)) for _ in range(self.dice.randint(1, 2)))
        return DATA + "\n".join(lines) + "\n"

    # Types and values.

    def bind_type(self, *tests):
        def fits(type):
            facts = {"exact": type.family in EXACT, "own": type.kind != "builtin", "scalar": type.family != "composite"}
            return all(facts.get(test, test in (type.kind, type.family)) for test in tests)

        seen = [type for _, type in self.scope.visible if "own" not in tests and "character(" not in type.name]
        self.scope.type = self.one_of(filter(fits, [PLAIN[name] for name in COMMON] + self.catalog.types * 2 + seen))

    def bind_declared(self, *tests):
        """A type for a column, which may have a limit."""
        self.bind_type(*tests)
        if (type := self.scope.type).kind == "builtin" and type.family in NARROWER and self.chance(0.4):
            self.scope.type = Type(self.one_of(NARROWER[type.family]), type.family, type.plain)

    def bind_akin(self):
        """Another type of the same family."""
        self.bind_declared(self.scope.type.family)

    def bind_value(self):
        """What a domain's check sees."""
        self.scope.visible, self.scope.is_pure = (comparable("VALUE", self.scope.type),), True

    def fill_type(self):
        return self.scope.type.name

    def fill_plain(self):
        return self.scope.type.plain

    def bind_label(self):
        self.scope.it = self.fill_label()

    def fill_label(self):
        return quoted(self.one_of(self.scope.type.labels))

    def fill_field(self):
        return self.one_of(self.scope.type.fields).name

    def bind_fields(self):
        self.one_of(self.scope.type.fields)

    def fill_fields(self):
        fields = self.scope.type.fields
        return ", ".join(quoted(self.text_of(it.type)) if self.chance(0.5) else self.expression(it.type) for it in fields)

    def text_of(self, type):
        if type.family == "enum":
            return self.one_of(type.labels)
        if type.family == "composite":
            texts = (self.text_of(it.type).replace("\\", "\\\\").replace('"', '""') for it in type.fields)
            return "(" + ",".join(f'"{text}"' if self.chance(0.85) else "" for text in texts) + ")"
        if type.family == "other":
            raise Unfit
        return self.rule(f"{type.family}.text").strip("`")

    def fill_bare(self):
        return quoted(self.text_of(self.scope.type))

    def literal(self, type):
        if self.chance(0.04):
            return f"NULL::{type.plain}"
        text = self.text_of(type)
        return text if type.family == "int" and text.isdigit() and self.chance(0.7) else f"{quoted(text)}::{type.plain}"

    def fill_seen(self):
        return self.one_of(text for text, type in self.scope.visible if type.plain == self.scope.type.plain)

    def expression(self, type):
        """It cannot fail, so it does not matter for which rows a plan computes it."""
        outer, self.scope = self.scope, copy.copy(self.scope)
        try:
            self.scope.type, self.scope.depth = type, outer.depth + 1
            if self.chance((1 - outer.depth / DEPTH_MAX) * (0.9 if type.family == "bool" else 0.55)):
                try:
                    return self.rule("any_type" if self.chance(0.2) else f"{type.family}.expression")
                except Unfit:
                    pass
            seen = [text for text, other in outer.visible if other.plain == type.plain]
            return self.one_of(seen) if seen and self.chance(0.75) else self.literal(type)
        finally:
            self.scope = outer

    def stored(self, type):
        """A value to write, which stays small however often it is computed from the last."""
        if self.chance(0.55):
            return quoted(self.text_of(type)) if self.chance(0.3) else self.literal(type)
        bounds = {"int": "({}) % 50", "numeric": "round(({}) % 1000, 3)", "text": "left({}, 20)", "bytea": "substr({}, 1, 20)"}
        bounds |= {"ints": "(({})::int4[])[1:4]", "texts": "(({})::text[])[1:4]", "float": "least(greatest({}, -1e6), 1e6)"}
        return bounds.get(type.family, "{}").format(self.expression(type))

    def fill_same(self):
        return self.expression(self.scope.type)

    def fill_stored(self):
        return self.stored(self.scope.type)

    # Other objects.

    def bind_pick(self, kind):
        """Chooses `it`. A function's kind is the start of its name."""
        table, catalog = self.scope.table, self.catalog
        if kind in ("view", "summary", "temporary"):
            self.scope.table = self.one_of(catalog.of_kind(kind))
            names = [self.scope.table.name]
        elif kind == "sequence":
            names = [it.name for it in catalog.of_kind(kind) if "numbers_" in it.name]
        elif kind == "index":
            names = [it["name"] for it in table.indexes if it["keys"] != table.key and not it["keys"][0].startswith("drawn")]
        elif kind in ("constraint", "reference"):
            kinds = "f" if kind == "reference" else "cfu"
            names = [it["name"] for it in table.constraints if it["kind"] in kinds and "UNIQUE (port, id)" != it["definition"]]
        elif kind == "check":
            names = [name for name, *_ in self.scope.type.checks]
        else:
            names = table.triggers if kind == "trigger" else getattr(catalog, f"{kind}s")
        self.scope.it = self.one_of(names)

    def bind_function(self, *kinds):
        def fits(function):
            name = function.name.rpartition(".")[2]
            return (not kinds or name.startswith(kinds)) and (self.scope.is_at_home or "home" not in name)

        self.scope.it = self.one_of(filter(fits, self.catalog.functions))

    def bind_returning(self):
        fitting = (it for it in self.catalog.functions if "pure_" in it.name and it.result.plain == self.scope.type.plain)
        self.scope.it = self.one_of(fitting)

    def bind_taking(self):
        fitting = (it for it in self.catalog.functions if "pure_" in it.name and it.arguments[0].plain == self.scope.type.plain)
        self.scope.it = self.one_of(fitting)

    def bind_signature(self):
        """The chosen function's argument and result, for a new body."""
        self.scope.visible, self.scope.is_pure = (), True
        self.show("", [Column("p_one", self.one_of(self.scope.it.arguments))])
        self.scope.type = self.scope.it.result

    def fill_it(self):
        return getattr(self.scope.it, "name", self.scope.it)

    def fill_signature(self):
        return self.scope.it.signature

    def fill_argument(self):
        return self.scope.it.arguments[-1].name

    def fill_call(self):
        """All but the pure functions are first told whose rows to use."""
        first, *others = self.scope.it.arguments
        if "pure_" in self.scope.it.name:
            return f"{self.scope.it.name}(({self.expression(first)})::{first.plain})"
        return f"{self.scope.it.name}({', '.join([self.scope.owner, *(f'({self.stored(it)})::{it.plain}' for it in others)])})"

    def bind_name(self, kind):
        """A name that is not in use, though it may have been. A column's may be."""
        taken = {it.name for it in self.catalog.relations + self.catalog.types + self.catalog.functions}
        self.count += 1
        names = NAMES.get(kind) or [f"{kind}_{number}" for number in (range(8) if kind != "c" else [self.count])]
        self.scope.name = self.one_of(name for name in names if name not in taken)

    def fill_name(self):
        return self.scope.name

    def fill_new(self):
        self.count += 1
        return f"n{self.count}"

    def fill_far(self):
        """A number that no sequence has reached."""
        self.count += 1
        return str(self.count * 10_000)

    # The bodies of functions.

    def bind_variable(self, name):
        self.show("", [Column(name, self.scope.type)])

    def bind_assigned(self):
        variables = [it for it in self.scope.visible if it[0].startswith("v_") and "." not in it[0]]
        self.scope.it, self.scope.type = self.one_of(variables)

    def bind_owner(self, variable, *where):
        self.scope.owner, self.scope.is_at_home = variable, bool(where)

    def fill_changed_owner(self):
        return "coalesce(NEW.port, OLD.port)" if self.scope.table.has("port") else "'A'"

    def fill_text_of(self, rule):
        """For EXECUTE, which sees no variables."""
        outer, self.scope = self.scope, copy.copy(self.scope)
        try:
            self.scope.visible, self.scope.owner = (("$2", PLAIN["int"]),), "$1"
            return quoted(self.rule(rule))
        finally:
            self.scope = outer

    def fill_some(self, rule, separator="comma"):
        parts = [self.hole(rule) for _ in range(self.dice.randint(1, 3))]
        return (", " if separator == "comma" else " ").join(parts)

    def fill_assignments(self):
        columns = [column for column in self.scope.table.shown if column.is_free and not column.is_generated]
        chosen = self.dice.sample(columns, min(len(columns), self.dice.randint(1, 2))) or self.one_of([])
        return ", ".join(f"{it.name} = {'DEFAULT' if self.chance(0.08) else self.stored(it.type)}" for it in chosen)

    def fill_owner_value(self):
        return f"{self.scope.owner}, " * self.scope.table.has("port")
