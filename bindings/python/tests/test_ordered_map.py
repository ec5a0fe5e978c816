"""The ordered map, against a dict."""

import math
import random
from typing import Annotated

import pytest

import holdfast
from holdfast import OrderedMap, Span, Struct, f64, i32, i64, u16


def opener(name, of):
    return lambda section: section.root_or_create(name, of, lambda: section.create(of))


@pytest.mark.parametrize(
    ("key_type", "draw"),
    [
        (i32, lambda rng: rng.randrange(-2000, 2000)),
        (f64, lambda rng: rng.randrange(-2000, 2000) / 8),
        (Annotated[bytes, 6], lambda rng: bytes(rng.choices(b"az\xe9", k=rng.randrange(7)))),
    ],
)
def test_it_agrees_with_a_dict(space, name, key_type, draw):
    find, model = opener(name, OrderedMap[key_type, i64]), {}

    def step(section, seed):
        rng, stored, expected = random.Random(seed), find(section), dict(model)
        batch = [(draw(rng), rng.randrange(100)) for _ in range(rng.choice([1, 10, 500]))]
        for each in stored, expected:
            each.update(batch)
        for _ in range(50):
            key = draw(rng)
            assert stored.pop(key, None) == expected.pop(key, None)
        low, high, limit = draw(rng), draw(rng), rng.choice([None, 0, 7])
        between = sorted(entry for entry in expected.items() if low <= entry[0] < high)
        assert stored.range(low, high, limit=limit) == between[:limit]
        between = sorted(entry for entry in expected.items() if low < entry[0] <= high)
        backward = stored.range(low, high, limit=limit, reverse=True, include_low=False, include_high=True)
        assert backward == between[::-1][:limit]
        return expected

    for seed in range(30):
        model = space.run(lambda section, seed=seed: step(section, seed))
    assert space.run(lambda section: find(section).entries()) == sorted(model.items())
    assert space.run(lambda section: list(reversed(find(section)))) == sorted(model, reverse=True)
    assert space.run(lambda section: len(find(section).numpy())) == len(model)
    space.run(lambda section: find(section).clear())
    assert space.run(lambda section: find(section).range()) == []


def test_a_key_may_be_several_numbers(space, name):
    find = opener(name, OrderedMap[Annotated[Span[u16], 2], i64])
    space.run(lambda section: find(section).update({(256, 0): 3, (1, 256): 2, (1, 1): 1}))
    assert space.run(lambda section: [value for _, value in find(section).range((1, 0), (257, 0))]) == [1, 2, 3]


def test_what_has_no_order_is_refused(space, name):
    class Pair(Struct):
        first: i32
        second: i32

    for key_type in Pair, str:
        with pytest.raises(TypeError, match="ordered map's key"):
            space.run(lambda section, key_type=key_type: section.create(OrderedMap[key_type, i64]))
    find = opener(name, OrderedMap[f64, i64])
    with pytest.raises(holdfast.Invalid, match="NaN"):
        space.run(lambda section: find(section).update({1.0: 1, math.nan: 2}))
    assert space.run(lambda section: len(find(section))) == 0
