"""The dashboards' queries, and the order in which they arrive."""

import random
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field
from datetime import date, timedelta
from itertools import accumulate

from bench.dashboards import sales

WINDOW = "sale_date BETWEEN DATE '{first}' AND DATE '{last}'"
# Name: days in the window, and SQL. Every order is total, so answers compare row by row.
SHAPES = {
    "hourly_revenue": (
        1,
        f"""SELECT hour(sold_at) AS hour, sum(revenue) AS revenue FROM sales JOIN stores USING (store_id)
            WHERE {WINDOW} AND region = '{{region}}' GROUP BY 1 ORDER BY 1""",
    ),
    "region_by_channel": (
        7,
        f"""SELECT region, channel, sum(revenue) AS revenue, count(*) AS sales FROM sales JOIN stores USING (store_id)
            WHERE {WINDOW} GROUP BY 1, 2 ORDER BY 1, 2""",
    ),
    "top_products": (
        7,
        f"""SELECT product_id, product_name, sum(revenue) AS revenue, sum(quantity) AS units
            FROM sales JOIN products USING (product_id)
            WHERE {WINDOW} AND category = '{{category}}' GROUP BY 1, 2 ORDER BY 3 DESC, 1 LIMIT 10""",
    ),
    "store_trend": (
        28,
        f"""SELECT sale_date, sum(revenue) AS revenue, count(*) AS sales FROM sales
            WHERE {WINDOW} AND store_id = {{store}} GROUP BY 1 ORDER BY 1""",
    ),
    "margin_by_category": (
        28,
        f"""SELECT category, sum(revenue - cost) AS margin, sum(revenue) AS revenue
            FROM sales JOIN stores USING (store_id) JOIN products USING (product_id)
            WHERE {WINDOW} AND region = '{{region}}' GROUP BY 1 ORDER BY 1""",
    ),
    "distinct_customers": (
        28,
        f"""SELECT channel, count(DISTINCT customer_id) AS customers FROM sales JOIN stores USING (store_id)
            WHERE {WINDOW} AND region = '{{region}}' GROUP BY 1 ORDER BY 1""",
    ),
    "top_brands": (
        90,
        f"""SELECT brand, sum(revenue) AS revenue FROM sales JOIN products USING (product_id)
            WHERE {WINDOW} AND store_id = {{store}} GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10""",
    ),
    "top_stores": (
        90,
        f"""SELECT store_id, sum(revenue) AS revenue FROM sales JOIN products USING (product_id)
            WHERE {WINDOW} AND category = '{{category}}' GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10""",
    ),
}
# Other SQL that dashboards send. They are measured apart, so that the main mix stays comparable.
MORE_SHAPES = {
    "basket_sizes": (
        7,
        f"""SELECT CASE WHEN revenue < 20 THEN 'small' WHEN revenue < 200 THEN 'medium' ELSE 'large' END AS size,
                   count(*) AS sales, sum(CASE WHEN discount > 0 THEN revenue ELSE 0 END) AS discounted
            FROM sales JOIN stores USING (store_id) WHERE {WINDOW} AND region = '{{region}}' GROUP BY 1 ORDER BY 1""",
    ),
    "stores_compared": (
        28,
        f"""SELECT store_id, payment, sum(revenue) AS takings, max(quantity) AS most FROM sales
            WHERE {WINDOW} AND store_id IN ({{stores}}) AND channel IN ('web', 'app') GROUP BY 1, 2 ORDER BY 1, 2""",
    ),
    "promotions": (
        28,
        f"""SELECT promo_code, count(*) AS uses, sum(discount) AS given FROM sales
            WHERE {WINDOW} AND promo_code LIKE 'PROMO{{digit}}%' GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10""",
    ),
    "weekly_units": (
        90,
        f"""SELECT CAST(date_trunc('week', sale_date) AS DATE) AS week, sum(quantity) AS units
            FROM sales JOIN products USING (product_id) WHERE {WINDOW} AND category = '{{category}}'
            GROUP BY 1 ORDER BY 1""",
    ),
    "week_on_week": (
        14,
        f"""SELECT category, sum(revenue) FILTER (WHERE sale_date > DATE '{{last}}' - 7) AS this_week,
                   sum(revenue) FILTER (WHERE sale_date <= DATE '{{last}}' - 7) AS last_week
            FROM sales JOIN stores USING (store_id) JOIN products USING (product_id)
            WHERE {WINDOW} AND region = '{{region}}' GROUP BY 1 ORDER BY 1""",
    ),
    "running_total": (
        28,
        f"""SELECT sale_date, sum(takings) OVER (ORDER BY sale_date) AS so_far
            FROM (SELECT sale_date, sum(revenue) AS takings FROM sales JOIN stores USING (store_id)
                  WHERE {WINDOW} AND region = '{{region}}' GROUP BY 1) AS days ORDER BY 1""",
    ),
}
Shapes = dict[str, tuple[int, str]]
WINDOW_ENDS = 30
LONGEST_WINDOW = max(days for days, _ in SHAPES.values())
REPEAT_SHARE = 0.8
SAVED_DASHBOARDS = 50


@dataclass(frozen=True)
class Query:
    shape: str
    sql: str
    first_day: date
    last_day: date
    parameters: Mapping[str, object] | None = field(default=None, compare=False)


def draw_dashboard(rng: random.Random, shapes: Shapes = SHAPES) -> list[Query]:
    """One tile of each shape, all with the same random parameters."""
    last = sales.LAST_DAY - timedelta(rng.randrange(WINDOW_ENDS))
    store = rng.randint(1, sales.STORES)
    parameters = {
        "region": f"Region {rng.randrange(sales.REGIONS)}",
        "category": f"Category {rng.randrange(sales.CATEGORIES)}",
        "store": store,
        "stores": ", ".join(str((store + 397 * n) % sales.STORES + 1) for n in range(5)),
        "digit": store % 10,
    }
    tiles = []
    for shape, (days, template) in shapes.items():
        first = last - timedelta(days - 1)
        sql = " ".join(template.format(first=first, last=last, **parameters).split())
        tiles.append(Query(shape, sql, first, last, parameters))
    rng.shuffle(tiles)
    return tiles


def fresh_queries(seed: str, shapes: Shapes = SHAPES) -> Iterator[Query]:
    """The shapes in equal shares, for a closed loop."""
    rng = random.Random(seed)
    while True:
        yield from draw_dashboard(rng, shapes)


def arrivals(seed: str, rate: float, seconds: float) -> list[tuple[float, Query]]:
    """Bursts of tiles at random times, `rate` queries a second in all. Most open one of a few saved dashboards."""
    rng = random.Random(seed)
    saved = [draw_dashboard(rng) for _ in range(SAVED_DASHBOARDS)]
    popularity = list(accumulate(1 / rank for rank in range(1, SAVED_DASHBOARDS + 1)))
    schedule: list[tuple[float, Query]] = []
    for moment in sorted(rng.uniform(0, seconds) for _ in range(round(rate * seconds / len(SHAPES)))):
        repeat = rng.random() < REPEAT_SHARE
        tiles = rng.choices(saved, cum_weights=popularity)[0] if repeat else draw_dashboard(rng)
        schedule += [(moment, tile) for tile in tiles]
    return schedule
