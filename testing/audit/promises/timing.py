"""The rules on time and on statuses, which depend on the faults that a request met."""

from collections import defaultdict

from history import History
from record import SECOND, Line

BARRIER_KINDS = ("arrive", "wait")


def faults_during(history: History, began: float, ended: float) -> list[Line]:
    return [it for it in history.record.lines["fault"] if it["began"] <= ended and began <= it["ended"]]


def is_excused(request: Line, faults: list[Line]) -> bool:
    return any(not fault["single"] or request["tag"] >> 32 in fault["victims"] for fault in faults)


def two_seconds(history: History) -> None:
    end = max((it["began"] for it in history.record.lines["fault"]), default=0)
    deaths = {it["program"]: it["at"] for it in history.record.lines["killed"] if it["for_good"]}
    for request in history.record.requests.values():
        # One that was never answered had waited until its program was killed.
        ended = min(request["ended"], deaths.get(request["tag"] >> 32, end))
        # A request that may sleep sleeps anew at each try, so it has no bound.
        if "wait" in request or ended - request["began"] < SECOND // 10:
            continue
        faults = faults_during(history, request["began"], ended)
        ms = (ended - request["began"]) // 10**6
        if not is_excused(request, faults):
            history.figures["slowest under a bound, ms"] = max(history.figures["slowest under a bound, ms"], ms)
            during = "; ".join(fault["text"] for fault in faults) or "no fault"
            history.expect(ms <= 2000, "two-seconds", request, f"took {ms} ms, during: {during}")


def statuses(history: History) -> None:
    for request in history.record.requests.values():
        status = request["status"]
        if status in ("HF_OK", None):
            continue
        history.figures[f"{request['kind']}: {status}"] += 1
        if status == "HF_LAPSED" and "under" in request:
            claim = history.record.requests[request["under"]]
            has_cause = "again" in request or 0 < claim["limit"] * 10**6 < request["ended"] - claim["began"]
            is_struck = is_excused(request, faults_during(history, claim["began"], request["ended"]))
            history.expect(has_cause or is_struck, "needless-lapse", request, "lapsed with no cause")
        elif status != "HF_LAPSED" or request["kind"] not in BARRIER_KINDS:
            faults = faults_during(history, request["began"], request["ended"])
            if "snapshot" in request:
                is_allowed = faults and status in ("HF_EXPIRED", "HF_CONFLICT", "HF_FENCED", "HF_UNAVAILABLE")
            else:
                is_allowed = is_excused(request, faults) and status == "HF_UNAVAILABLE"
                is_allowed |= status == "HF_NO_SPACE" and any(it["text"].startswith("fill") for it in faults)
            history.expect(is_allowed, "statuses", request, f"ended with {status}")


def back_in_time(history: History) -> None:
    """Workers are idle and waiting, so a job that comes back is claimed at once."""
    claims = defaultdict(list)
    for claim in history.confirmed("claim"):
        claims[claim["job"]].append(claim)
    claims.pop(0, None)
    ended = {it["under"] for kind in ("complete", "release") for it in history.kinds[kind] if it["status"] == "HF_OK"}
    done = {it["under"] for chain in history.chains for it in chain if it["kind"] == "complete"} | ended
    for killed in history.record.lines["killed"]:
        if not all(fault["single"] for fault in faults_during(history, killed["at"], killed["at"] + 5 * SECOND)):
            continue
        for rivals in claims.values():
            for claim in rivals:
                if claim["tag"] >> 32 != killed["program"] or claim["ended"] > killed["at"] or claim["tag"] in done:
                    continue
                back = min((it["ended"] for it in rivals if it["ended"] > claim["ended"]), default=2**63)
                ms = (back - killed["at"]) // 10**6
                history.figures["slowest return of a job, ms"] = max(history.figures["slowest return of a job, ms"], ms)
                history.expect(ms <= 5000, "back-in-time", claim, f"was held for {ms} ms after its program's end")
