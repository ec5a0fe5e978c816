"""Turning annotations into types, laid out as C would lay them out."""

import operator
from functools import lru_cache
from typing import Annotated, Any, ClassVar, TypeAlias, TypeVar, get_args, get_origin, get_type_hints

from ._layout import Field, Type

T = TypeVar("T")

i8: TypeAlias = Annotated[int, Type("signed", 1)]
i16: TypeAlias = Annotated[int, Type("signed", 2)]
i32: TypeAlias = Annotated[int, Type("signed", 4)]
i64: TypeAlias = Annotated[int, Type("signed", 8)]
i128: TypeAlias = Annotated[int, Type("signed", 16)]
u8: TypeAlias = Annotated[int, Type("unsigned", 1)]
u16: TypeAlias = Annotated[int, Type("unsigned", 2)]
u32: TypeAlias = Annotated[int, Type("unsigned", 4)]
u64: TypeAlias = Annotated[int, Type("unsigned", 8)]
u128: TypeAlias = Annotated[int, Type("unsigned", 16)]
f32: TypeAlias = Annotated[float, Type("float", 4)]
f64: TypeAlias = Annotated[float, Type("float", 8)]
#: A pointer. It reads as the object that it leads to, or None.
Ptr: TypeAlias = Annotated[T | None, "pointer"]

_BUILTINS = {int: Type("signed", 8), float: Type("float", 8), bool: Type("bool", 1)}
_CHAR = Type("char", 1)
_TEXT = Type("text", 0)
_HANDLE_BYTES = 32


class Spare:
    """Bytes that a later build may name, declared as `Annotated[Spare, LENGTH]`. See docs/guides/new-fields.md."""


def array_of(element: Type, count: int, name: str = "") -> Type:
    count = operator.index(count)
    if count < 0:
        raise ValueError(f"an array cannot have {count} elements")
    return Type("array", element.size * count, name, item=element, count=count)


def is_scalar(of: Type) -> bool:
    """Whether a pointer to it reads as a `Cell`."""
    return of.is_chars or of.kind not in ("struct", "array", "collection")


def declare(annotation: Any) -> Type:
    """The type of what a root, or a pointer, leads to."""
    return annotation if isinstance(annotation, Type) else _declare_once(annotation)


@lru_cache(maxsize=1024)
def _declare_once(annotation: Any) -> Type:
    return _Declarer().complete(annotation)


def _shows(annotation: Any) -> str:
    return getattr(get_origin(annotation) or annotation, "_hf_shows", "")


class _Declarer:
    def __init__(self) -> None:
        self.structs: dict[type, Type] = {}
        # Pointers and collections, with their arguments. Those come last, since they may lead back to a struct whose
        # size is not known yet.
        self.unfinished: list[tuple[Type, tuple[Any, ...]]] = []

    def complete(self, annotation: Any) -> Type:
        first = self.target(annotation)
        for each, arguments in self.unfinished:
            each.item = self.target(arguments[0]) if each.kind == "pointer" else self.value(arguments[-1])
            if each.name in ("Map", "OrderedMap"):
                each.key = self.key(arguments[0])
        return first

    def target(self, annotation: Any) -> Type:
        if _shows(annotation) != "cell" or not get_args(annotation):
            return self.value(annotation)
        content = self.value(get_args(annotation)[0])
        if not is_scalar(content):
            raise TypeError("a Cell holds a number, bytes or a pointer; anything else needs none")
        return content

    def key(self, annotation: Any) -> Type:
        key = _TEXT if annotation is str else self.value(annotation)
        if key.has_padding:
            raise TypeError(f"keys are compared as bytes, so {annotation} must have no padding")
        return key

    def value(self, annotation: Any) -> Type:
        arguments = get_args(annotation)
        if isinstance(annotation, Type):
            return annotation
        if annotation in _BUILTINS:
            return _BUILTINS[annotation]
        if get_origin(annotation) is Annotated:
            return self.annotated(*arguments[:2])
        if _shows(annotation) == "struct":
            return self.struct(annotation)
        if _shows(annotation) in ("Array", "Map", "OrderedMap", "Queue", "ShardedQueue") and arguments:
            return self.postpone(Type("collection", _HANDLE_BYTES, _shows(annotation)), arguments)
        if _shows(annotation) in ("Lock", "Barrier"):
            return self.postpone(Type("collection", _HANDLE_BYTES, _shows(annotation)), (u64,))
        raise TypeError(
            f"{annotation!r} cannot live in the space. Use a number such as holdfast.i32, a Struct, Ptr[...], "
            "a collection, Annotated[bytes, LENGTH] or Annotated[Span[...], LENGTH]"
        )

    def annotated(self, base: Any, note: object) -> Type:
        if isinstance(note, Type):
            return note
        if note == "pointer":
            return self.postpone(Type("pointer", 8), get_args(base))
        if isinstance(note, int) and base is Spare:
            return array_of(self.value(u8), note, "Spare")
        if isinstance(note, int) and base is bytes:
            return array_of(_CHAR, note)
        if isinstance(note, int) and _shows(base) == "array" and get_args(base):
            return array_of(self.value(get_args(base)[0]), note)
        return self.value(base)

    def postpone(self, of: Type, arguments: tuple[Any, ...]) -> Type:
        self.unfinished.append((of, arguments))
        return of

    def struct(self, cls: type) -> Type:
        if cls in self.structs:
            return self.structs[cls]
        made = Type("struct", 0, cls.__name__, declared_by=cls)
        for name, annotation in get_type_hints(cls, localns={cls.__name__: cls}, include_extras=True).items():
            if name.startswith("_hf_") or get_origin(annotation) is ClassVar:
                continue
            if hasattr(cls, name):
                raise TypeError(f"the field {cls.__name__}.{name} can have no default: fields start as zero")
            part = self.value(annotation)
            made.size += -made.size % part.alignment
            made.fields[name] = Field(made.size, part)
            made.size += part.size
        if not made.fields:
            raise TypeError(f"{cls.__name__} has no annotated fields")
        made.size += -made.size % made.alignment
        self.structs[cls] = made
        return made
