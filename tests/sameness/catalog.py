"""The schema as PostgreSQL has it, so that the generator needs no model of what each statement does.

Names carry the rest. `id` addresses a row, and `port` is an owner column. A column named `drawn...` has values that the
servers need not agree on, and `bulk` may be too long to show.
"""

import json
from dataclasses import dataclass, field, replace
from pathlib import Path

QUERY = Path(__file__).with_name("catalog.sql").read_text()
# For each family of values that expressions can mix, its types by OID. The first is that of its literals.
FAMILIES = {
    "int": {23: "int4", 21: "int2", 20: "int8"},
    "numeric": {1700: "numeric"},
    "float": {701: "float8", 700: "float4"},
    "text": {25: "text", 1043: "varchar", 1042: "bpchar", 19: "name"},
    "bool": {16: "bool"},
    "date": {1082: "date"},
    "time": {1083: "time"},
    "timestamp": {1114: "timestamp"},
    "timestamptz": {1184: "timestamptz"},
    "interval": {1186: "interval"},
    "uuid": {2950: "uuid"},
    "bytea": {17: "bytea"},
    "inet": {869: "inet"},
    "jsonb": {3802: "jsonb"},
    "ints": {1007: "int4[]"},
    "texts": {1009: "text[]"},
}
# Equal values of the others can look different, as 1.0 and 1.00 do, and either may stand for a group.
EXACT = {"int", "text", "bool", "date", "time", "timestamp", "timestamptz", "uuid", "bytea", "enum"}


@dataclass(frozen=True)
class Type:
    name: str
    family: str
    # The type that an expression of this one is cast to: no domain, and no limit on its length.
    plain: str
    kind: str = "builtin"
    labels: tuple = ()
    fields: tuple = ()
    checks: tuple = ()


@dataclass(frozen=True)
class Column:
    name: str
    type: Type
    is_generated: bool = False
    is_needed: bool = False

    @property
    def is_shown(self):
        return not self.name.startswith(("drawn", "bulk")) and self.type.family != "other"

    @property
    def is_free(self):
        """Whether a migration may change it."""
        return self.is_shown and self.name not in ("port", "id")


@dataclass
class Relation:
    name: str
    kind: str
    is_filled: bool
    columns: list
    triggers: list
    constraints: list
    indexes: list

    def has(self, name):
        return any(column.name == name for column in self.columns)

    @property
    def key(self):
        return ["port", "id"] if self.has("port") else ["id"]

    @property
    def is_unique(self):
        return any(index["is_unique"] and index["keys"] == self.key and not index["predicate"] for index in self.indexes)

    @property
    def shown(self):
        return [column for column in self.columns if column.is_shown]


@dataclass
class Function:
    name: str
    signature: str
    arguments: list
    result: Type


BUILTIN = {
    oid: Type(name, family, next(iter(types.values()))) for family, types in FAMILIES.items() for oid, name in types.items()
}
PLAIN = {type.family: type for type in BUILTIN.values() if type.name == type.plain}
OTHER = Type("other", "other", "other")
KINDS = {"r": "table", "t": "temporary", "v": "view", "m": "summary", "S": "sequence"}


@dataclass
class Catalog:
    types: list = field(default_factory=list)
    relations: list = field(default_factory=list)
    functions: list = field(default_factory=list)
    publications: list = field(default_factory=list)
    roles: list = field(default_factory=list)

    def of_kind(self, *kinds):
        return [relation for relation in self.relations if relation.kind in kinds]


def read(client):
    found = {name: value or [] for name, value in json.loads(client.must(QUERY)[0][0]).items()}
    own = {type["oid"]: type for type in found["types"]}

    def type_of(oid):
        if oid not in own:
            return BUILTIN.get(oid, OTHER)
        name, kind = own[oid]["name"], own[oid]["kind"]
        if kind == "d":
            return replace(
                type_of(own[oid]["base"]), name=name, kind="domain", checks=tuple(map(tuple, own[oid]["checks"] or []))
            )
        if kind == "e":
            return Type(name, "enum", name, "enum", labels=tuple(own[oid]["labels"] or []))
        return Type(name, "composite", name, "composite", fields=tuple(columns_of(own[oid]["fields"])))

    def columns_of(columns):
        return [
            Column(it["name"], replace(type_of(it["type"]), name=it["declared"]), it["is_generated"], it["is_needed"])
            for it in columns or []
        ]

    def relation_of(it):
        lists = (it[name] or [] for name in ("triggers", "constraints", "indexes"))
        return Relation(it["name"], KINDS[it["kind"]], it["is_filled"], columns_of(it["columns"]), *lists)

    def function_of(it):
        return Function(it["name"], it["signature"], [type_of(oid) for oid in it["arguments"]], type_of(it["result"]))

    return Catalog(
        # A constraint on this one would judge drawn values.
        [type_of(oid) for oid in own if own[oid]["name"] != "serial_number"],
        [relation_of(it) for it in found["relations"]],
        [function_of(it) for it in found["functions"]],
        found["publications"],
        found["roles"],
    )
