"""Decides whether a rate holds."""

import math
from collections import defaultdict
from collections.abc import Collection, Iterable

from bench.harness.portal.traffic import ANALYSTS_SHAPES, Reply, Traffic
from bench.harness.portal.writes import Write

STRETCH_S = 10
TILES_P99_S = 1
ANALYSTS_P99_S = 10
# By this long after a stretch, its quick replies have all been reported, so later ones can only make it worse.
REPORTED_WITHIN_S = 4


def percentile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[math.ceil(share * len(ordered)) - 1] if ordered else 0


def latency(replies: Iterable[Reply], share: float) -> float:
    return percentile((reply.latency for reply in replies), share)


class Judge:
    """A rate holds if the tiles' p99 is under 1 s in every 10 s, the analysts' is under 10 s, and nothing is refused.

    The shapes in `unanswered` are left out: the program refuses them at any rate, which is reported by itself.
    """

    def __init__(self, unanswered: Collection[str] = ()) -> None:
        self._unanswered = unanswered
        self.tiles: dict[int, list[Reply]] = defaultdict(list)  # By the first second of their stretch.
        self.analysts: list[Reply] = []
        self.errors: list[str] = []
        self._newest = 0.0

    def add(self, replies: list[Reply], start: float) -> None:
        for reply in replies:
            if reply.due >= start and reply.query.shape not in self._unanswered:
                second = int((reply.due - start) // STRETCH_S) * STRETCH_S
                (self.analysts if reply.query.shape in ANALYSTS_SHAPES else self.tiles[second]).append(reply)
                self.errors += [reply.outcome.error] if reply.outcome.error else []
                self._newest = max(self._newest, reply.outcome.done - start)

    def has_failed(self, news: list[Reply], start: float) -> bool:
        """For `drive`: it is true once no reply that is still to come can make the rate hold."""
        self.add(news, start)
        complete = (own for second, own in self.tiles.items() if second + STRETCH_S + REPORTED_WITHIN_S < self._newest)
        return bool(self.errors) or any(latency(tiles, 0.99) >= TILES_P99_S for tiles in complete)

    @property
    def worst_p99(self) -> float:
        return max((latency(tiles, 0.99) for tiles in self.tiles.values()), default=0)


def objection(traffic: Traffic, writes: list[Write], unanswered: Collection[str] = ()) -> str | None:
    """Why the rate did not hold, if it did not."""
    judge = Judge(unanswered)
    judge.add(traffic.measured, traffic.start)
    if judge.errors:
        return f"{len(judge.errors)} refused with {judge.errors[0][:5]}"
    if judge.worst_p99 >= TILES_P99_S:
        return f"tiles' p99 {judge.worst_p99:.1f} s"
    if (analysts := latency(judge.analysts, 0.99)) >= ANALYSTS_P99_S:
        return f"analysts' p99 {analysts:.0f} s"
    if any(not write.version and traffic.start <= write.began < traffic.end for write in writes):
        return "a write was refused"
    return None
