"""A quicker oracle for the main shapes: DuckDB over their sums by day and load."""

from datetime import timedelta

import duckdb

from bench.dashboards import sales
from bench.dashboards.dashboards import SHAPES, WINDOW_ENDS, Query
from bench.harness.traffic import Rows

# Shape: the parameter that it selects by, what is kept for each of its values and days, and the answer from that.
SUMS = {
    "hourly_revenue": ("region", "hour(sold_at) AS hour, sum(revenue) AS r", "hour, sum(r)", "ORDER BY 1"),
    "region_by_channel": (
        None,
        "region, channel, sum(revenue) AS r, count(*) AS n",
        "region, channel, sum(r), sum(n)",
        "ORDER BY 1, 2",
    ),
    "top_products": (
        "category",
        "product_id, product_name, sum(revenue) AS r, sum(quantity) AS n",
        "product_id, product_name, sum(r), sum(n)",
        "ORDER BY 3 DESC, 1 LIMIT 10",
    ),
    "store_trend": ("store", "sum(revenue) AS r, count(*) AS n", "sale_date, sum(r), sum(n)", "ORDER BY 1"),
    "margin_by_category": (
        "region",
        "category, sum(revenue) AS r, sum(cost) AS c",
        "category, sum(r) - sum(c), sum(r)",
        "ORDER BY 1",
    ),
    "distinct_customers": ("region", "channel, customer_id", "channel, count(DISTINCT customer_id)", "ORDER BY 1"),
    "top_brands": ("store", "brand, sum(revenue)::DECIMAL(18, 2) AS r", "brand, sum(r)", "ORDER BY 2 DESC, 1 LIMIT 10"),
    "top_stores": (
        "category",
        "store, sum(revenue)::DECIMAL(18, 2) AS r",
        "store, sum(r)",
        "ORDER BY 2 DESC, 1 LIMIT 10",
    ),
}


class DailySums:
    """`db` has the tables source.sales, stores and products, and later rows with their versions in loaded."""

    def __init__(self, db: duckdb.DuckDBPyConnection) -> None:
        self._db = db
        db.execute("RESET threads")
        for shape in SUMS:
            self._sum(shape, "source", "(SELECT *, 0 AS version FROM source.sales)")
        db.execute("SET threads = 1")

    @staticmethod
    def covers(query: Query) -> bool:
        return query.shape in SUMS and query.parameters is not None

    def catch_up(self) -> None:
        for shape in SUMS:
            self._sum(shape, "loaded", "loaded")

    def answer(self, query: Query, version: int) -> Rows:
        parameter, _, columns, ending = SUMS[query.shape]
        chosen = query.parameters[parameter] if parameter and query.parameters else 0
        rows = f"FROM source_{query.shape} UNION ALL FROM loaded_{query.shape}"
        days = f"sale_date BETWEEN DATE '{query.first_day}' AND DATE '{query.last_day}'"
        where = f"chosen = {chosen!r} AND {days} AND version <= {version}"
        return (
            self._db.cursor().execute(f"SELECT {columns} FROM ({rows}) WHERE {where} GROUP BY ALL {ending}").fetchall()
        )

    def _sum(self, shape: str, name: str, table: str) -> None:
        parameter, columns, _, _ = SUMS[shape]
        first = sales.LAST_DAY - timedelta(WINDOW_ENDS + SHAPES[shape][0])
        self._db.execute(f"""
            CREATE OR REPLACE TABLE {name}_{shape} AS
            SELECT {parameter or 0} AS chosen, sale_date, version, {columns}
            FROM (SELECT *, store_id AS store FROM {table}
                  JOIN stores USING (store_id) JOIN products USING (product_id))
            WHERE sale_date >= DATE '{first}' GROUP BY ALL ORDER BY 1, 2""")
