"""The analysts' queries. Windows and parameters are random, so none repeats, and every order is total."""

import random
from collections.abc import Iterator
from datetime import timedelta

from bench.dashboards import sales
from bench.dashboards.dashboards import WINDOW, Query

# Name: the fewest and the most days in the window, and SQL.
SHAPES = {
    "long_scan": (
        (300, 365),
        f"""SELECT payment, month(sale_date), sum(revenue - cost), sum(discount), max(quantity) FROM sales
            WHERE {WINDOW} GROUP BY 1, 2 ORDER BY 1, 2""",
    ),
    "top_customers": (
        (90, 180),
        f"""SELECT customer_id, sum(revenue) AS revenue, count(*) AS sales FROM sales
            WHERE {WINDOW} GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 100""",
    ),
    "products_by_channel": (
        (180, 365),
        f"""SELECT product_id, channel, sum(revenue) FROM sales
            WHERE {WINDOW} GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 20""",
    ),
    "distinct_baskets": (
        (30, 90),
        f"""SELECT region, count(DISTINCT (customer_id, sale_date)) FROM sales JOIN stores USING (store_id)
            WHERE {WINDOW} GROUP BY 1 ORDER BY 1""",
    ),
    "days_between_visits": (
        (28, 56),
        f"""SELECT gap, count(*) FROM (
                SELECT sale_date - lag(sale_date) OVER (PARTITION BY customer_id ORDER BY sale_id) AS gap
                FROM sales WHERE {WINDOW})
            GROUP BY 1 ORDER BY 1""",
    ),
    "repeat_purchases": (
        (56, 112),
        """SELECT later.channel, count(*), sum(later.revenue - earlier.revenue)
           FROM sales later JOIN sales earlier USING (customer_id, product_id)
           WHERE earlier.sale_date BETWEEN DATE '{first}' AND DATE '{middle}'
             AND later.sale_date > DATE '{middle}' AND later.sale_date <= DATE '{last}' GROUP BY 1 ORDER BY 1""",
    ),
    "median_by_store": (
        (30, 90),
        f"""SELECT store_id, quantile_disc(revenue, 0.5) FROM sales WHERE {WINDOW} GROUP BY 1 ORDER BY 1""",
    ),
    "export": (
        (14, 28),
        f"""SELECT sale_id, store_id, product_name, quantity FROM sales JOIN products USING (product_id)
            WHERE {WINDOW} AND category = '{{category}}' ORDER BY sale_id""",
    ),
}


def draw(rng: random.Random, shape: str) -> Query:
    span, sql = SHAPES[shape]
    days = rng.randint(*span)
    last = sales.LAST_DAY - timedelta(rng.randint(0, sales.DAYS - days))
    first = last - timedelta(days - 1)
    category = f"Category {rng.randrange(sales.CATEGORIES)}"
    text = sql.format(first=first, middle=first + timedelta(days // 2), last=last, category=category)
    return Query(shape, " ".join(text.split()), first, last)


def fresh_queries(seed: str) -> Iterator[Query]:
    """Every shape once in each round."""
    rng = random.Random(seed)
    while True:
        for shape in rng.sample(sorted(SHAPES), len(SHAPES)):
            yield draw(rng, shape)
