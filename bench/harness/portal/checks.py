"""Checks that a portal's replies are fresh, and right at the version that each reports."""

import bisect
import itertools
import math
import random
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any, Protocol

from bench.harness.portal.traffic import Query, Reply
from bench.harness.portal.writes import Write

type Rows = list[tuple[Any, ...]]

CHECKS_AT_ONCE = 6


class WrongAnswerError(Exception):
    pass


def are_equal(got: Rows, expected: Rows) -> bool:
    def same(a: Any, b: Any) -> bool:  # noqa: ANN401
        return a == b or (float in (type(a), type(b)) and None not in (a, b) and math.isclose(a, b, rel_tol=1e-9))

    return list(map(len, got)) == list(map(len, expected)) and all(
        map(same, itertools.chain(*got), itertools.chain(*expected))
    )


class Oracle(Protocol):
    def apply(self, write: Write) -> None: ...

    def check(self, reply: Reply) -> None:
        """Raises unless the reply is right after the writes so far. Several threads call it at once."""


def is_answer(reply: Reply, expected: Rows) -> bool:
    def in_order(rows: Rows) -> Rows:
        return rows if reply.query.is_ordered else sorted(rows, key=lambda row: [(one is None, one) for one in row])

    return are_equal(in_order(reply.outcome.rows or []), in_order(expected))


def require_equal(reply: Reply, expected: Rows) -> None:
    if not is_answer(reply, expected):
        got = reply.outcome.rows
        raise WrongAnswerError(f"At version {reply.outcome.version}: {reply.query.sql}\ngave {got}\nfor {expected}")


def require_fresh(replies: list[Reply], committed: list[Write]) -> None:
    in_time = sorted(committed, key=lambda write: write.acknowledged)
    newest = [0, *itertools.accumulate((write.version or 0 for write in in_time), max)]
    for reply in replies:
        known = newest[bisect.bisect(in_time, reply.outcome.sent, key=lambda write: write.acknowledged)]
        if (reply.outcome.version or 0) < known:
            raise WrongAnswerError(f"Version {reply.outcome.version} was read after {known} was acknowledged")


def in_order_of_commit(writes: list[Write]) -> list[Write]:
    return sorted((write for write in writes if write.version), key=lambda write: write.version or 0)


def choose(writes: list[Write], replies: list[Reply], most: int, kind: Callable[[Query], str | None]) -> list[Reply]:
    """All replies must be fresh, and equal queries must agree between writes. Of those whose rows were kept, this gives
    up to `most` to compute anew, with as many of each kind. A query of the kind None is never chosen."""
    committed = in_order_of_commit(writes)
    versions = [write.version or 0 for write in committed]
    answered = [reply for reply in replies if not reply.outcome.error]
    require_fresh(answered, committed)

    distinct: dict[tuple[int, str], Reply] = {}
    by_kind = defaultdict(list)
    with_rows = [reply for reply in answered if reply.outcome.rows is not None]
    for reply in random.Random(0).sample(with_rows, len(with_rows)):
        state = bisect.bisect(versions, reply.outcome.version or 0)
        first = distinct.setdefault((state, reply.query.sql), reply)
        if first is not reply and not reply.query.reads_clock:
            require_equal(reply, first.outcome.rows or [])
        elif its_kind := kind(reply.query):
            by_kind[its_kind].append(reply)
    return list(filter(None, itertools.chain(*itertools.zip_longest(*by_kind.values()))))[:most]


def compute_anew(oracle: Oracle, writes: list[Write], replies: list[Reply]) -> None:
    """The oracle must be a new one."""
    committed = in_order_of_commit(writes)
    versions = [write.version or 0 for write in committed]
    by_state = defaultdict(list)
    for reply in replies:
        by_state[bisect.bisect(versions, reply.outcome.version or 0)].append(reply)
    with ThreadPoolExecutor(CHECKS_AT_ONCE) as pool:
        for state in range(max(by_state, default=-1) + 1):
            if state:
                oracle.apply(committed[state - 1])
            list(pool.map(oracle.check, by_state[state]))


def check(oracle: Oracle, writes: list[Write], replies: list[Reply], most: int) -> list[Reply]:
    """Gives the replies that were computed anew, which are as many of each shape."""
    chosen = choose(writes, replies, most, lambda query: query.shape)
    compute_anew(oracle, writes, chosen)
    return chosen
