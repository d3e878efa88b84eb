"""Prints, as JSON, the schemas of all that the `efface` on Python's path stores or sends to other nodes.

It also runs against earlier commits, so it imports nothing of the tests and little of the package by name.
"""

import ast
import enum
import importlib
import json
import pkgutil
import re
import struct
from collections.abc import Iterable, Iterator
from pathlib import Path
from types import ModuleType

import msgspec
import numpy as np
from msgspec import inspect

import efface
from efface.base.net import wire
from efface.base.net.rpc import Call
from efface.base.versions import SPOKEN

# These run outside the nodes, or face clients. What a call or a file takes from them is described all the same.
OUTSIDE = re.compile(r"efface\.(__main__|api|bench|chaos|cli|client|importing|langchain|outside|server\.http)\b")
# These lay out only memory, which no two releases share.
IN_MEMORY = re.compile(
    r"efface\.(engine\.(index|native|table_rows)|cluster\.control\.(ring|sieve|tombstone_filter)|base\.presence)\b"
)
FORMAT_NAME = re.compile(r"_?(\w+_)?(FORMAT|MAGIC)(_VERSION)?|VERSION")
TABLE = re.compile(r"CREATE TABLE (?:IF NOT EXISTS )?(\w+) ?([^;]*)")
Decoder = msgspec.msgpack.Decoder | msgspec.json.Decoder


def modules() -> Iterator[ModuleType]:
    for found in pkgutil.walk_packages(efface.__path__, "efface."):
        if not OUTSIDE.match(found.name) and "-" not in found.name:
            yield importlib.import_module(found.name)


def tables_in(source: ast.Module) -> Iterator[tuple[str, str]]:
    """Of SQLite."""
    texts = (node.value for node in ast.walk(source) if isinstance(node, ast.Constant) and isinstance(node.value, str))
    for text in texts:
        yield from TABLE.findall(" ".join(re.sub("--.*", "", text).split()))


def defined_in(module: ModuleType, source: ast.Module) -> Iterator[tuple[str, object]]:
    for statement in source.body:
        if isinstance(statement, ast.ClassDef):
            yield statement.name, getattr(module, statement.name)
        elif isinstance(statement, ast.Assign | ast.AnnAssign):
            names = (n.id for n in ast.walk(statement) if isinstance(n, ast.Name) and isinstance(n.ctx, ast.Store))
            yield from ((name, vars(module)[name]) for name in names if name in vars(module))


def since_of(kind: type) -> dict:
    return {"since": kind.since} if isinstance(getattr(kind, "since", None), int) and kind.since > 1 else {}


def default_of(field: inspect.Field) -> str:
    value = field.default_factory() if callable(field.default_factory) else field.default
    value = value.value if isinstance(value, enum.Enum) else value
    is_plain = isinstance(value, int | float | str | bytes | None) or value in ((), [], {}, set())
    return repr(value) if is_plain else "a value of its type"


class Describer:
    """A type is a word, or a list that begins with one. A class is `["class", NAME]`, and is described once."""

    def __init__(self) -> None:
        self.classes: dict[str, dict] = {}

    def of(self, annotation: object) -> object:
        return self._type(inspect.type_info(annotation))

    def _type(self, kind: inspect.Type) -> object:
        match kind:
            case inspect.Metadata():
                return self._type(kind.type)
            case inspect.StructType() | inspect.NamedTupleType() | inspect.DataclassType() | inspect.TypedDictType():
                return ["class", self._class(kind)]
            case inspect.EnumType():
                return ["values", *sorted(repr(member.value) for member in kind.cls)]
            case inspect.LiteralType():
                return ["values", *sorted(map(repr, kind.values))]
            case inspect.UnionType():
                return ["union", *map(self._type, kind.types)]
            case inspect.TupleType():
                return ["tuple", *map(self._type, kind.item_types)]
            case inspect.CollectionType():
                return ["list", self._type(kind.item_type)]
            case inspect.DictType():
                return ["map", self._type(kind.key_type), self._type(kind.value_type)]
        limits = (f" {name}={limit}" for name, limit in msgspec.structs.asdict(kind).items() if limit is not None)
        word = type(kind).__name__.removesuffix("Type").lower()
        return word if isinstance(kind, inspect.CustomType) else word + "".join(limits)

    def _class(self, kind) -> str:
        cls = getattr(kind.cls, "__origin__", kind.cls)
        name = f"{cls.__module__.removeprefix('efface.')}.{cls.__qualname__}"
        if name not in self.classes:
            is_tuple, config = isinstance(kind, inspect.NamedTupleType), getattr(cls, "__struct_config__", None)
            self.classes[name] = described = {"form": "array" if is_tuple or (config and config.array_like) else "map"}
            described |= {"tag": config.tag} if config and config.tag is not None else {}
            is_strict = is_tuple or (config and config.forbid_unknown_fields)
            described |= {"refuses_more": True} if is_strict else {}
            described |= {"omits_defaults": True} if config and config.omit_defaults else {}
            described |= since_of(cls) | {"fields": list(map(self._field, kind.fields))}
        return name

    def _field(self, field: inspect.Field) -> dict:
        marks = getattr(field.type, "extra", None) or {}
        described = {"name": field.encode_name, "type": self._type(field.type)}
        described |= {} if field.required else {"default": default_of(field)}
        return described | ({"since": marks["since"]} if "since" in marks else {})


def describe(found: Iterable[ModuleType]) -> dict:
    describer, calls, stored, formats = Describer(), {}, {}, {}
    for module in found:
        source = ast.parse(Path(module.__file__).read_text())
        formats |= {f"of the table {table}": columns for table, columns in tables_in(source)}
        for short, value in defined_in(module, source):
            name = f"{module.__name__.removeprefix('efface.')}.{short}"
            if isinstance(value, type) and issubclass(value, Call):
                if not value.own_node_only and (codec := _codec_of(value)):
                    calls[f"{codec.code:08x}"] = {"call": describer.of(value), "reply": describer.of(codec.reply.type)}
            elif isinstance(value, type) and issubclass(value, msgspec.Struct):
                if _is_decodable(value):
                    stored[name] = describer.of(value)
            elif isinstance(decoder := getattr(value, "__self__", value), Decoder):
                stored[name] = describer.of(decoder.type)
            elif IN_MEMORY.match(module.__name__):
                continue
            elif isinstance(value, struct.Struct | np.dtype):
                formats[name] = value.format if isinstance(value, struct.Struct) else str(value)
            elif FORMAT_NAME.fullmatch(short) and isinstance(value, int | bytes):
                formats[name] = repr(value)
    for name in "cluster.control.commands.FORMAT", "node.child.MET_LATER_FORMAT":  # the version itself, and no format
        formats.pop(name, None)
    return {"calls": calls, "stored": stored, "formats": formats, "classes": describer.classes}


def _codec_of(kind: type) -> wire.Codec | None:
    """None for a base of other calls."""
    try:
        return wire.codec(kind)
    except TypeError:
        return None


def _is_decodable(kind: type) -> bool:
    """One that holds arrays, futures or the like never leaves its process."""
    try:
        msgspec.msgpack.Decoder(kind)
        return '"custom"' not in json.dumps([(probe := Describer()).of(kind), probe.classes]) or _is_configuration(kind)
    except (TypeError, NameError):
        return False


def _is_configuration(kind: type) -> bool:
    return kind.__module__.startswith("efface.base.config")  # which has paths, and a hook to decode them


if __name__ == "__main__":
    print(json.dumps({"version": SPOKEN.newest} | describe(modules())))
