"""The retailer's data as it really arrives: unclustered, with late rows, text keys and a large dimension."""

import os
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from datetime import date, timedelta
from pathlib import Path

import duckdb

from bench.dashboards import sales
from bench.dashboards.sales import LAST_DAY, uniform, write_native_copy, write_parquet, zipf

DAYS = 120
CAMPAIGNS = 50_000
SEARCH_TERMS = 200_000
CITIES = 5_000
SEGMENTS = 8
# The dimension that each column belongs to, and its key.
DIMENSIONS = {
    "stores": ("store_id", {"region", "store_name"}),
    "products": ("product_id", {"product_name", "category", "brand"}),
    "customers": ("customer_id", {"customer_name", "city", "segment"}),
    "campaigns": ("campaign_code", {"medium", "agency"}),
}


def campaign_code(number: str) -> str:
    return f"'CMP-' || upper(md5({number}::VARCHAR)[:10])"


def dimension_change(number: int) -> str:
    """The same statement for Varve and the oracle: a thousandth of the products move to another category."""
    category = f"'Category ' || (product_id + {number}) % {sales.CATEGORIES}"
    return f"UPDATE products SET category = {category} WHERE product_id % 1000 = {number % 1000}"


@dataclass(frozen=True)
class Shop:
    """The source files, which are kept in `folder` and made when first needed."""

    folder: Path
    rows: int
    customers: int
    seed: int

    @property
    def native_copy(self) -> Path:
        return self.folder / f"native-{duckdb.__version__}.duckdb"

    def table_files(self) -> dict[str, list[Path]]:
        days = [self.folder / "sales" / f"{LAST_DAY - timedelta(back)}.parquet" for back in reversed(range(DAYS))]
        return {table: [self.folder / f"{table}.parquet"] for table in DIMENSIONS} | {"sales": days}

    def load_file(self, number: int, today: date) -> Path:
        first = self.rows + number * sales.LOAD_ROWS
        query = self._arrivals(first, sales.LOAD_ROWS, str(today), sales.LATE_SHARE, sales.LATEST_ARRIVAL_DAYS)
        return write_parquet(query, self.folder / "loads" / f"{number}-{today}.parquet")

    def generate(self) -> None:
        files = self.table_files()
        starts = [self.rows * day // DAYS for day in range(DAYS + 1)]
        queries = {files[table][0]: query for table, query in self._dimensions().items()} | {
            path: self._arrivals(starts[i], starts[i + 1] - starts[i], path.stem, late_share=0.005, latest_days=2)
            for i, path in enumerate(files["sales"])
        }
        with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
            list(pool.map(write_parquet, queries.values(), queries.keys()))
        write_native_copy(self.native_copy, files)

    def _arrivals(self, first_id: int, rows: int, day: str, late_share: float, latest_days: int) -> str:
        seed = self.seed
        delay = f"floor({latest_days} * {uniform(seed, 'delay')})::INTEGER + 1"
        sold = f"DATE '{day}' - CASE WHEN {uniform(seed, 'late')} < {late_share} THEN {delay} ELSE 0 END"
        return f"""
            SELECT * EXCLUDE (id) REPLACE ({zipf(seed, "customer", self.customers, 0.6)} AS customer_id),
                   {campaign_code(zipf(seed, "campaign", CAMPAIGNS, 0.9))} AS campaign_code,
                   CASE WHEN channel IN ('web', 'app')
                        THEN 'looking for ' || md5({zipf(seed, "term", SEARCH_TERMS, 0.9)}::VARCHAR)[:8] END
                       AS search_term,
                   CASE WHEN {uniform(seed, "rated")} < 0.03 THEN 1 + 4 * {uniform(seed, "rating")} END AS rating
            FROM (SELECT *, sale_id AS id FROM ({sales.sales_query(seed, first_id, rows, sold)}))
            ORDER BY sold_at::TIME, sale_id"""

    def _dimensions(self) -> dict[str, str]:
        def one_of(label: str, count: int) -> str:
            return f"'{label} ' || floor({count} * {uniform(self.seed, label)})::INTEGER"

        return sales.dimension_queries(self.seed) | {
            "customers": f"""SELECT id::INTEGER AS customer_id, 'Customer ' || md5(id::VARCHAR)[:12] AS customer_name,
                                    'City ' || {zipf(self.seed, "city", CITIES, 0.8)} AS city,
                                    {one_of("Segment", SEGMENTS)} AS segment
                             FROM range(1, {self.customers + 1}) AS ids(id)""",
            "campaigns": f"""SELECT {campaign_code("id")} AS campaign_code, {one_of("Medium", 12)} AS medium,
                                    {one_of("Agency", 300)} AS agency
                             FROM range(1, {CAMPAIGNS + 1}) AS ids(id)""",
        }
