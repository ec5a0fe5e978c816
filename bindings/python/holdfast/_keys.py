"""Comparing Python's values with the keys of a C++ container."""

import numbers
from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np

from ._encode import require
from ._layout import Type
from ._objects import Struct, address
from ._place import Object
from ._values import class_of


def contents(value: Any, of: Type) -> object:
    """What `value` says as an `of`, in a form that `==` compares. Raises `TypeError` if it is no such thing."""
    name = class_of(of)
    is_sequence = isinstance(value, Sequence | np.ndarray) and not isinstance(value, str)
    if name in ("atomic", "duration", "time_point", "optional"):
        return None if value is None else contents(value, of.holds[0])
    if of.kind == "char" or of.is_chars or (name == "basic_string" and of.holds[0].kind == "char"):
        if isinstance(value, str | bytes | bytearray):
            text = value.encode(errors="surrogateescape") if isinstance(value, str) else bytes(value)
            return text if name else text.rstrip(b"\0")
    elif of.kind in ("signed", "unsigned", "bool", "float"):
        if isinstance(value, numbers.Number | np.bool_):
            return of.dtype.type(value) if of.kind == "float" else value
    elif of.kind == "pointer":
        if value is None or isinstance(value, Object | numbers.Integral):
            return address(value) if isinstance(value, Object) else value or 0
    elif of.kind == "struct":
        return _contents_of_fields(value, of)
    elif is_sequence and (of.kind == "array" or name == "vector"):
        return [contents(each, of.item or of.holds[0]) for each in value]
    elif of.kind == "collection" and isinstance(value, Object):
        return value._hf_bytes()
    raise TypeError(f"a {type(value).__name__} cannot be compared with a {of}")


def _contents_of_fields(value: Any, of: Type) -> list[object]:
    fields = {name: field.type for name, field in of.fields.items() if field.type.name != "Spare"}
    if isinstance(value, Struct):
        require(value, of)
        own = value._hf_type.fields
        value = tuple(value._hf_get(name) for name, field in own.items() if field.type.name != "Spare")
    elif isinstance(value, Mapping) and value.keys() == fields.keys():
        value = tuple(value[name] for name in fields)
    if not isinstance(value, tuple) or len(value) != len(fields):
        raise TypeError(f"a {of} is compared with another, or with a tuple or a dict of all its fields")
    return [contents(each, field) for each, field in zip(value, fields.values(), strict=True)]
