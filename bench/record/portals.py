"""What the benchmark needs of each portal."""

import time
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import bench.marketplace.data
import bench.marketplace.oracle
import bench.marketplace.users
import bench.marketplace.writes
import bench.retail.data
import bench.retail.oracle
import bench.retail.users
import bench.retail.writes
import bench.tools.data
import bench.tools.oracle
import bench.tools.users
import bench.tools.writes
from bench.harness.portal.checks import Oracle
from bench.harness.portal.traffic import Users
from bench.harness.portal.writes import MakeWrite, Write

# Runs differ in their users, queries and writes. The first rows stay the same, so that they can be kept.
DATA_SEED = 1


@dataclass(frozen=True)
class Portal:
    name: str
    table_files: Callable[[], dict[str, list[Path]]]  # It makes those that are missing.
    views: list[str]  # These statements run after the load. Nothing else is set up.
    users: Callable[[int, int, list[Write]], Users]  # It takes a seed, the version after the load, and earlier writes.
    write_periods_s: Mapping[str, float]
    make_write: MakeWrite
    oracle: Callable[[], Oracle]


def retail(folder: Path, lines: int) -> Portal:
    retailer = bench.retail.data.Retailer(folder, lines, DATA_SEED)
    return Portal(
        "retail",
        retailer.table_files,
        [bench.retail.data.WIDE_VIEW],
        lambda seed, first_version, writes: bench.retail.users.Portal(retailer, first_version, seed),
        bench.retail.writes.WRITE_PERIODS_S,
        partial(bench.retail.writes.make_write, retailer),
        lambda: bench.retail.oracle.Oracle(retailer),
    )


def marketplace(folder: Path, lines: int) -> Portal:
    market = bench.marketplace.data.Marketplace(lines, DATA_SEED)
    return Portal(
        "marketplace",
        lambda: market.table_files(folder),
        [bench.marketplace.data.WIDE_VIEW],
        lambda seed, first_version, writes: bench.marketplace.users.Portal(market, seed),
        bench.marketplace.writes.WRITE_PERIODS_S,
        partial(bench.marketplace.writes.make_write, market),
        lambda: bench.marketplace.oracle.Oracle(market.table_files(folder)),
    )


def tools(folder: Path, lines: int) -> Portal:
    firm = bench.tools.data.Firm(folder, lines, DATA_SEED)

    def users(seed: int, first_version: int, writes: list[Write]) -> Users:
        now = bench.tools.writes.time_after(writes)
        return bench.tools.users.Portal(firm, seed, now, round(time.time() - now.timestamp()))

    return Portal(
        "tools",
        firm.table_files,
        [],
        users,
        bench.tools.writes.WRITE_PERIODS_S,
        partial(bench.tools.writes.make_write, firm),
        lambda: bench.tools.oracle.Oracle(firm),
    )


PORTALS = {"retail": retail, "marketplace": marketplace, "tools": tools}
