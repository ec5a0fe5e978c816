"""What a value says about the bytes of its place. Every store from Python is a `Patch` laid over what was there."""

from __future__ import annotations

from collections.abc import Iterable, Sequence
from typing import NamedTuple


def as_number(data: bytes) -> int:
    return int.from_bytes(data, "little")


def repeat_mask(mask: int, size: int, count: int) -> int:
    return mask and as_number(mask.to_bytes(size, "little") * count)


class Patch(NamedTuple):
    """Its masks have a bit for each bit of `data`, read as one little-endian number."""

    data: bytes
    #: The bits that the value does not cover: padding, and the fields that it does not name.
    kept: int = 0
    #: Addresses that came as numbers. Their try may have been undone, so the place must have them already.
    quoted: int = 0
    #: Whether it leaves out something that its source had, which only the place that it came from can supply.
    is_partial: bool = False

    @property
    def needs_old(self) -> bool:
        return bool(self.kept or self.quoted)

    def over(self, old: bytes | None) -> bytes:
        """The place's new bytes. `old` is None for a new place."""
        if not self.needs_old:
            return self.data
        before, after = as_number(old or b""), as_number(self.data)
        if (before ^ after) & self.quoted:
            raise TypeError("an address in a record can be stored only where it is already; store the object instead")
        if self.is_partial and old is None:
            raise TypeError("a record lacks bit-fields and unlisted fields, so it makes no new entry; store the object")
        return (before & self.kept | after & ~self.kept).to_bytes(len(self.data), "little")


def join(patches: Sequence[Patch]) -> Patch:
    """One after another."""

    def joined(masks: Iterable[int]) -> int:
        parts = (mask.to_bytes(len(each.data), "little") for mask, each in zip(masks, patches, strict=True))
        return as_number(b"".join(parts))

    data = b"".join([each.data for each in patches])
    if not any(each.needs_old for each in patches):
        return Patch(data)
    kept, quoted = joined(each.kept for each in patches), joined(each.quoted for each in patches)
    return Patch(data, kept, quoted, any(each.is_partial for each in patches))
