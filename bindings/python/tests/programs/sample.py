"""The roots in ../samples, where each backup has what one release's Python stored. Never write one again.

To add a release: `holdfast up --space 16MiB`, run this with its package, run wide.cpp, and `holdfast backup`.
"""

from __future__ import annotations

from typing import Annotated

import holdfast
from holdfast import Array, Cell, Map, Ptr, Queue, ShardedQueue, Span, Struct, f32, i8, i128, u16, u32


class Stop(Struct):
    x: u32
    y: u32


class Job(Struct):
    rank: i8
    cents: int
    is_late: bool
    ratio: f32
    miles: float
    huge: i128
    code: Annotated[bytes, 5]
    hours: Annotated[Span[u16], 3]
    stop: Stop
    next: Ptr[Job]


class Shop(Struct):
    first: Ptr[Job]
    count: Ptr[Cell[int]]
    array: Array[Job]
    by_id: Map[int, Job]
    by_stop: Map[Stop, u16]
    by_name: Map[str, Ptr[Job]]
    queue: Queue[Job]
    shards: ShardedQueue[int]


COUNT = 300


def job_of(nth):
    numbers = dict(rank=-(nth % 100), cents=-nth, is_late=nth % 2 == 1, ratio=nth / 4, miles=nth / 3, huge=-nth << 90)
    return Job(**numbers, code=b"J%d" % nth, hours=[nth, 1, 2], stop=Stop(x=nth, y=7))


def name_of(nth):
    return f"{nth} é" * (nth % 9 + 1)


def fill(section):
    shop = section.root_or_create("shop", Shop)
    shop.first, shop.count = section.new(job_of(1)), section.new(Cell[int], COUNT)
    shop.first.next = section.new(job_of(2))
    for name, size in dict(array=COUNT, by_id=0, by_stop=0, by_name=0, queue=None, shards=4).items():
        setattr(shop, name, section.create(holdfast.type_of(shop).fields[name].type, size))
    for nth in range(COUNT):
        shop.array[nth] = shop.by_id[nth] = job = job_of(nth)
        shop.by_stop[job.stop] = nth
        shop.by_name[name_of(nth)] = shop.array[nth]
        shop.queue.push(nth, job)
        shop.shards.push(nth, -nth)
    section.set_root("count", shop.count)
    section.set_root("slice", shop.array[3:5])
    section.set_root("field", shop.by_id)
    section.root_or_create("prices", Map[str, float])["tea"] = 2.5


if __name__ == "__main__":
    holdfast.attach("holdfast-local/cluster.toml").run(fill)
