"""The wide dashboards' queries, and the order in which they arrive."""

import random
import re
from collections.abc import Iterator
from dataclasses import dataclass
from datetime import date, timedelta
from itertools import accumulate

from bench.dashboards import sales
from bench.dashboards.dashboards import REPEAT_SHARE, WINDOW, WINDOW_ENDS, Query
from bench.unclustered import shop

SAVED_DASHBOARDS = 3000
TILES_OF_A_DASHBOARD = 8
# In an open loop the date moves on this often, so that saved dashboards' windows slide.
DAY_SECONDS = 20
TOP_TEN = "ORDER BY m0 DESC, {keys} LIMIT 10"
SLICERS = {"channel": ["store", "web", "app", "phone"], "payment": ["card", "cash", "voucher"]}


@dataclass(frozen=True)
class Shape:
    """The measures are named m0, m1 and so on. Every order is total, so answers compare row by row."""

    days: int
    chosen_by: str | None
    keys: str
    measures: tuple[str, ...]
    ending: str = "ORDER BY {keys}"

    @property
    def joins(self) -> str:
        words = set(re.findall(r"\w+", f"{self.chosen_by} {self.keys}"))
        return "".join(f" JOIN {table} USING ({key})" for table, (key, own) in shop.DIMENSIONS.items() if own & words)

    @property
    def key_names(self) -> str:
        return ", ".join(key.split()[-1] for key in self.keys.split(","))

    def sql(self, keys: str, measures: list[str], source: str, where: str) -> str:
        columns = ", ".join(f"{measure} AS m{number}" for number, measure in enumerate(measures))
        ending = self.ending.format(keys=self.key_names)
        return f"SELECT {keys}, {columns} FROM {source} WHERE {where} GROUP BY {self.key_names} {ending}"


REVENUE, SALES = "sum(revenue)", "count(*)"
SHAPES = {
    "hourly_revenue": Shape(1, "region", "hour(sold_at) AS hour", (REVENUE,)),
    "region_by_channel": Shape(7, None, "region, channel", (REVENUE, SALES)),
    "top_products": Shape(7, "category", "product_id, product_name", (REVENUE, "sum(quantity)"), TOP_TEN),
    "store_trend": Shape(28, "store_id", "sale_date", (REVENUE, SALES)),
    "margin_by_category": Shape(28, "region", "category", ("sum(revenue - cost)", REVENUE)),
    "distinct_customers": Shape(28, "region", "channel", ("count(DISTINCT customer_id)",)),
    "top_brands": Shape(60, "store_id", "brand", (REVENUE,), TOP_TEN),
    "top_stores": Shape(60, "category", "store_id", (REVENUE,), TOP_TEN),
    "best_sellers": Shape(7, None, "product_name, brand", (REVENUE, SALES), TOP_TEN),
    "best_customers": Shape(3, None, "customer_id, customer_name", (REVENUE,), TOP_TEN),
    "segments": Shape(7, None, "segment", (REVENUE, SALES)),
    "top_cities": Shape(14, "segment", "city", (REVENUE,), TOP_TEN),
    "campaign_media": Shape(14, "region", "medium", (REVENUE, "sum(discount)")),
    "top_searches": Shape(7, None, "search_term", (SALES, "count(rating)"), TOP_TEN),
}


@dataclass(frozen=True)
class Dashboard:
    shapes: tuple[str, ...]
    days_back: int
    stretch: float  # Of each shape's window.
    chosen: dict[str, object]
    slicers: str = ""

    def tiles(self, today: date) -> list[Query]:
        return [self._tile(name, today - timedelta(self.days_back)) for name in self.shapes]

    def _tile(self, name: str, last: date) -> Query:
        shape = SHAPES[name]
        first = last - timedelta(max(1, round(shape.days * self.stretch)) - 1)
        where = WINDOW.format(first=first, last=last) + self.slicers
        if shape.chosen_by:
            where += f" AND {shape.chosen_by} = {self.chosen[shape.chosen_by]!r}"
        sql = shape.sql(shape.keys, list(shape.measures), "sales" + shape.joins, where)
        return Query(name, sql, first, last, {"where": where})


def draw_choices(rng: random.Random) -> dict[str, object]:
    return {
        "region": f"Region {rng.randrange(sales.REGIONS)}",
        "category": f"Category {rng.randrange(sales.CATEGORIES)}",
        "store_id": rng.randint(1, sales.STORES),
        "segment": f"Segment {rng.randrange(shop.SEGMENTS)}",
    }


def draw_slicers(rng: random.Random) -> str:
    text = ""
    for column, values in SLICERS.items():
        picked = sorted(rng.sample(values, rng.randint(1, len(values))))
        if len(picked) < len(values):
            text += f" AND {column} IN ({', '.join(map(repr, picked))})"
    return text


def draw_dashboard(rng: random.Random) -> list[Query]:
    """One tile of each shape."""
    shapes = tuple(rng.sample(list(SHAPES), len(SHAPES)))
    return Dashboard(shapes, rng.randrange(WINDOW_ENDS), 1, draw_choices(rng)).tiles(sales.LAST_DAY)


def fresh_queries(seed: str) -> Iterator[Query]:
    """The shapes in equal shares, for a closed loop."""
    rng = random.Random(seed)
    while True:
        yield from draw_dashboard(rng)


def today_at(moment: float, seconds: float) -> date:
    return sales.LAST_DAY - timedelta(int((seconds - moment) / DAY_SECONDS - 1e-9))


def arrivals(seed: str, rate: float, seconds: float) -> list[tuple[float, Query]]:
    """Bursts of tiles, `rate` queries a second in all. Most open a saved dashboard, whose window ends today or
    yesterday. A fifth have a text that is sent only once."""
    rng = random.Random(seed)

    def some_shapes() -> tuple[str, ...]:
        return tuple(rng.sample(list(SHAPES), TILES_OF_A_DASHBOARD))

    def unseen(shape: str, today: date) -> Query:
        for _ in range(1000):
            where = rng.randrange(WINDOW_ENDS), rng.uniform(0.5, 1.5), draw_choices(rng), draw_slicers(rng)
            (tile,) = Dashboard((shape,), *where).tiles(today)
            if tile.sql not in sent_once:
                sent_once.add(tile.sql)
                return tile
        raise ValueError(f"{shape} has too few texts for so long a run")

    sent_once: set[str] = set()
    saved = [
        Dashboard(
            some_shapes(), int(rng.random() < 0.3), 1, draw_choices(rng), draw_slicers(rng) * (rng.random() < 0.3)
        )
        for _ in range(SAVED_DASHBOARDS)
    ]
    popularity = list(accumulate(1 / rank for rank in range(1, SAVED_DASHBOARDS + 1)))
    schedule: list[tuple[float, Query]] = []
    for moment in sorted(rng.uniform(0, seconds) for _ in range(round(rate * seconds / TILES_OF_A_DASHBOARD))):
        today = today_at(moment, seconds)
        if rng.random() < REPEAT_SHARE:
            tiles = rng.choices(saved, cum_weights=popularity)[0].tiles(today)
        else:
            tiles = [unseen(shape, today) for shape in some_shapes()]
        schedule += [(moment, tile) for tile in tiles]
    return schedule
