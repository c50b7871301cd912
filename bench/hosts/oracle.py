"""Checks every answer against sums by day, which plain DuckDB and NumPy make from the seed. No row is kept."""

import os
import threading
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from decimal import Decimal
from typing import Any

import duckdb
import numpy as np
from numpy.typing import NDArray

from bench.dashboards import sales
from bench.dashboards.dashboards import SHAPES, WINDOW_ENDS, Query
from bench.harness.oracle import WrongAnswer
from bench.harness.traffic import Reply, Rows
from bench.hosts.data import DAYS, FIRST_DAY, Data

type Array = NDArray[Any]
type Columns = dict[str, Array]

CHANNELS = ("app", "phone", "store", "web")
SIZES = {
    "day": DAYS,
    "hour": 24,
    "region": sales.REGIONS,
    "channel": len(CHANNELS),
    "category": sales.CATEGORIES,
    "brand": sales.BRANDS,
    "store": sales.STORES + 1,
    "product": sales.PRODUCTS + 1,
}
# Each is an array with an axis for each key, and holds the sums of the last name. Amounts are in cents.
CUBES = (
    "day region hour revenue",
    "day region channel revenue",
    "day region channel rows",
    "day product revenue",
    "day product quantity",
    "day store revenue",
    "day store rows",
    "day region category revenue",
    "day region category cost",
    "store day brand revenue",
    "category day store revenue",
)
VISIT_DAYS = SHAPES["distinct_customers"][0]
FIRST_VISIT_DAY = DAYS - WINDOW_ENDS - VISIT_DAYS + 1
GROUPS = sales.REGIONS * len(CHANNELS)
# A visitor is a customer in one region and channel. Its mask has a bit for each day on which it bought.
WINDOW_MASKS = np.array([(2**VISIT_DAYS - 1) << first for first in range(WINDOW_ENDS)], np.uint64)
COLUMNS = f"""
    sale_date - DATE '{FIRST_DAY}' AS day, hour(sold_at) AS hour, store_id AS store, product_id AS product,
    list_position({list(CHANNELS)}, channel) - 1 AS channel, customer_id - 1 AS customer, quantity, 1 AS rows,
    (revenue * 100)::INTEGER AS revenue, (cost * 100)::INTEGER AS cost"""


def fetch(query: str) -> Columns:
    with duckdb.connect(config={"threads": 1}) as db:
        db.execute("SET enable_progress_bar = false")
        return db.execute(query).fetchnumpy()


def plain(value: object) -> object:
    return value.item() if isinstance(value, np.generic) else value


def money(cents: int) -> Decimal:
    return Decimal(int(cents)).scaleb(-2)


def top(amounts: Array, order: Array) -> list[int]:
    """The places of the ten largest amounts; among equal ones, those first in `order`."""
    return [int(place) for place in np.lexsort((order, -amounts))[:10] if amounts[place]]


class Oracle:
    def __init__(self, data: Data) -> None:
        self._data = data
        self._loads = 0
        self._answers: dict[Query, Rows] = {}
        files = data.source.dimension_files()
        numbers = "SELECT {} FROM read_parquet('{}') ORDER BY {}"
        stores = fetch(numbers.format("region[8:]::INTEGER AS region", files["stores"], "store_id"))
        columns = "category[10:]::INTEGER AS category, brand[7:]::INTEGER AS brand"
        products = fetch(numbers.format(columns, files["products"], "product_id"))
        self._region, self._category, self._brand = (np.insert(ids, 0, -1) for ids in (stores | products).values())
        self._brand_order = np.array([str(brand) for brand in range(sales.BRANDS)]).argsort().argsort()
        folder = data.folder / "sums"
        if not folder.exists():
            partial = data.folder / "sums.partial"
            partial.mkdir(exist_ok=True)
            for name, array in self._sum_all_days().items():
                np.save(partial / name, array)
            partial.rename(folder)
        self._sums = {file.stem: np.load(file, mmap_mode="c") for file in folder.iterdir()}
        self._new_visitors: dict[int, np.uint64] = {}

    def check(self, replies: Sequence[Reply], earlier_loads: int, load_versions: Sequence[int]) -> None:
        """The table had `earlier_loads` of the small loads, and got the next ones as `load_versions`."""
        for reply in sorted((reply for reply in replies if reply.error is None), key=lambda reply: reply.version or 0):
            loads = earlier_loads + sum(version <= (reply.version or 0) for version in load_versions)
            while self._loads < loads:
                self._add_load()
            if reply.query not in self._answers:
                self._answers[reply.query] = [tuple(map(plain, row)) for row in self._answer(reply.query)]
            if reply.rows != (right := self._answers[reply.query]):
                raise WrongAnswer(
                    f"{reply.query.sql}\nat version {reply.version} gave {reply.rows}\ninstead of {right}"
                )

    def _answer(self, query: Query) -> Rows:
        first, last = ((day - FIRST_DAY).days for day in (query.first_day, query.last_day))
        given = {name: str(value).split()[-1] for name, value in (query.parameters or {}).items()}
        region, category, store = (int(given[name]) for name in ("region", "category", "store"))

        def daily(cube: str, **fixed: int | Array) -> Array:
            places = {"day": slice(first, last + 1), **fixed}
            return np.asarray(self._sums[cube][tuple(places.get(key, slice(None)) for key in cube.split()[:-1])])

        def total(cube: str, **fixed: int | Array) -> Array:
            return np.asarray(daily(cube, **fixed).sum(axis=0, dtype=np.int64))

        match query.shape:
            case "hourly_revenue":
                revenue = total("day region hour revenue", region=region)
                return [(hour, money(revenue[hour])) for hour in revenue.nonzero()[0].tolist()]
            case "region_by_channel":
                revenue, rows = total("day region channel revenue"), total("day region channel rows")
                return [(f"Region {r}", CHANNELS[c], money(revenue[r, c]), rows[r, c]) for r, c in np.argwhere(rows)]
            case "top_products":
                ids = np.flatnonzero(self._category == category)
                revenue, units = (total(f"day product {name}", product=ids) for name in ("revenue", "quantity"))
                return [(ids[n], f"Product {ids[n]}", money(revenue[n]), units[n]) for n in top(revenue, ids)]
            case "store_trend":
                revenue, rows = (daily(f"day store {name}", store=store) for name in ("revenue", "rows"))
                return [
                    (query.first_day + timedelta(n), money(revenue[n]), rows[n]) for n in rows.nonzero()[0].tolist()
                ]
            case "margin_by_category":
                revenue, cost = (total(f"day region category {name}", region=region) for name in ("revenue", "cost"))
                return sorted(
                    (f"Category {n}", money(revenue[n] - cost[n]), money(revenue[n])) for n in revenue.nonzero()[0]
                )
            case "distinct_customers":
                counts = self._sums["visitors by window"][first - FIRST_VISIT_DAY].reshape(sales.REGIONS, -1)[region]
                return [(channel, count) for channel, count in zip(CHANNELS, counts, strict=True) if count]
            case "top_brands":
                revenue = total("store day brand revenue", store=store)
                return [(f"Brand {n}", money(revenue[n])) for n in top(revenue, self._brand_order)]
            case "top_stores":
                revenue = total("category day store revenue", category=category)
                return [(n, money(revenue[n])) for n in top(revenue, np.arange(len(revenue)))]
        raise ValueError(f"no sums for {query.shape}")

    def _columns(self, query: str) -> Columns:
        rows = fetch(f"SELECT {COLUMNS} FROM ({query})")
        rows["region"] = self._region[rows["store"]]
        rows["category"], rows["brand"] = self._category[rows["product"]], self._brand[rows["product"]]
        rows["visitor"] = (rows["region"] * len(CHANNELS) + rows["channel"]) * sales.CUSTOMERS + rows["customer"]
        return rows

    @staticmethod
    def _add_to_cubes(sums: Columns, rows: Columns) -> None:
        for cube in CUBES:
            *keys, amount = cube.split()
            places = np.ravel_multi_index([rows[key] for key in keys], sums[cube].shape)
            np.add.at(sums[cube].reshape(-1), places, rows[amount].astype(sums[cube].dtype))

    def _sum_all_days(self) -> Columns:
        sums: Columns = {}
        for cube in CUBES:
            # The one large cube has small sums.
            sums[cube] = np.zeros([SIZES[key] for key in cube.split()[:-1]], np.int32 if "brand" in cube else np.int64)
        masks, lock = np.zeros(GROUPS * sales.CUSTOMERS, np.uint64), threading.Lock()

        def add(day: int) -> None:
            rows = self._columns(self._data.day_query(day))
            self._add_to_cubes(sums, rows)
            if day >= FIRST_VISIT_DAY:
                with lock:
                    masks[rows["visitor"]] |= np.uint64(1 << (day - FIRST_VISIT_DAY))

        def count_visitors(group: Array) -> list[int]:
            present = group[group != 0]
            return [int(np.count_nonzero(present & window)) for window in WINDOW_MASKS]

        with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
            list(pool.map(add, range(DAYS)))
            counts = np.array(list(pool.map(count_visitors, masks.reshape(GROUPS, -1)))).T
        visitors = np.flatnonzero(masks).astype(np.int32)
        return sums | {"visitors": visitors, "masks": masks[visitors], "visitors by window": counts}

    def _add_load(self) -> None:
        rows = self._columns(f"FROM read_parquet('{self._data.source.load_file(self._loads)}')")
        self._add_to_cubes(self._sums, rows)
        visitors, before = rows["visitor"].astype(np.int32), self._sums["visitors"]
        places = np.searchsorted(before, visitors).clip(max=len(before) - 1)
        masks = np.where(before[places] == visitors, self._sums["masks"][places], np.uint64(0))
        for visitor, day, first_mask in zip(visitors.tolist(), rows["day"].tolist(), masks, strict=True):
            old = self._new_visitors.get(visitor, first_mask)
            new = self._new_visitors[visitor] = old | np.uint64(1 << (day - FIRST_VISIT_DAY))
            entered = (WINDOW_MASKS & new != 0) & (WINDOW_MASKS & old == 0)
            self._sums["visitors by window"][:, visitor // sales.CUSTOMERS] += entered
        self._loads += 1
        self._answers.clear()
