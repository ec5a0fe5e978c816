"""What took effect, by the chains of the final view, and the rules that hold for every kind of request."""

import math
from collections import Counter, defaultdict
from itertools import accumulate

from record import Line, Record, has_failed, name


class History:
    def __init__(self, record: Record) -> None:
        self.record = record
        self.broken: dict[str, list[str]] = defaultdict(list)
        self.figures: Counter[str] = Counter()
        self.kinds: dict[str, list[Line]] = defaultdict(list)
        for request in record.requests.values():
            self.kinds[request["kind"]].append(request)
        self.logs: list[list[int]] = next((view["logs"] for view in record.views if view["final"]), [])
        self.chains = [[record.requests[tag] for tag in log if tag in record.requests] for log in self.logs]
        # For each length of each chain: the last start within it, and the first confirmation beyond it.
        self.last_start = [[0, *accumulate((it["began"] for it in chain), max)] for chain in self.chains]
        self.first_end = [
            [*accumulate((self.confirmed_at(it) for it in reversed(chain)), min, initial=math.inf)][::-1]
            for chain in self.chains
        ]

    @staticmethod
    def confirmed_at(request: Line) -> float:
        return float(request["ended"]) if request["status"] == "HF_OK" else math.inf

    def expect(self, holds: object, rule: str, about: Line, text: str) -> bool:
        if not holds:
            subject = name(about) if "tag" in about else about["name"]
            self.broken[rule].append(f"{subject} {text}")
        return bool(holds)

    def confirmed(self, kind: str) -> list[Line]:
        return [request for request in self.kinds[kind] if request["status"] == "HF_OK"]

    def effects(self, view: Line, kind: str) -> list[Line]:
        """The requests of that kind which a view has."""
        chains = zip(self.chains, view["logs"], strict=True)
        return [it for chain, log in chains for it in chain[: len(log)] if it["kind"] == kind]

    def check_chains(self) -> None:
        places: dict[int, tuple[int, int]] = {}
        for chain, log in enumerate(self.logs):
            for index, tag in enumerate(log):
                request = self.record.requests.get(tag, {"name": f"tag {tag}"})
                if self.expect(request.get("chain") == chain, "exactly-once", request, f"is in chain {chain}, unasked"):
                    self.expect(tag not in places, "exactly-once", request, "took effect twice")
                    self.expect(not has_failed(request), "failures-leave-nothing", request, "took effect, and failed")
                    self.figures["effects with no answer"] += request["status"] != "HF_OK"
                places[tag] = chain, index
        for tag, request in self.record.requests.items():
            if "index" in request:
                place = request["chain"], request["index"]
                self.expect(places.get(tag) == place, "saved", request, "is not where its answer said")
        for requests, first_end in zip(self.chains, self.first_end, strict=True):
            for request, end in zip(requests, first_end[1:], strict=True):
                self.expect(request["began"] <= end, "real-time", request, "is before one that had returned")

    def is_one_moment(self, reader: Line, first_chain: int, counts: list[int]) -> bool:
        """Whether the chains had those lengths at some moment while the reader ran."""
        cuts = list(enumerate(counts, first_chain))
        if not self.expect(all(n <= len(self.chains[chain]) for chain, n in cuts), "saved", reader, "saw what is gone"):
            return False
        start = max(self.last_start[chain][n] for chain, n in cuts)
        end = min(self.first_end[chain][n] for chain, n in cuts)
        self.expect(reader["began"] <= end, "real-time", reader, "lacks a commit that had returned")
        self.expect(start <= min(end, reader["ended"]), "one-moment", reader, "has a later commit, and not an earlier")
        return True

    def is_true_view(self, view: Line) -> bool:
        logs = view["logs"]
        is_prefix = all(log == final[: len(log)] for log, final in zip(logs, self.logs, strict=True))
        self.expect(is_prefix, "one-moment", view, "has another history than the cluster")
        return is_prefix and self.is_one_moment(view, 0, [len(log) for log in logs])
