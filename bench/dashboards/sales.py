"""The retailer's data, made from a seed: a year of sales, two dimensions, and the small loads that follow."""

import os
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from datetime import date, timedelta
from pathlib import Path

import duckdb

DAYS = 365
LAST_DAY = date(2025, 12, 31)
STORES = 2_000
PRODUCTS = 100_000
CUSTOMERS = 10_000_000
REGIONS = 10
CATEGORIES = 40
BRANDS = 1_000
SORT_ORDER = "sale_date, store_id"
LOAD_ROWS = 2_000
LATE_SHARE = 0.1
LATEST_ARRIVAL_DAYS = 14
PARQUET = "(FORMAT parquet, COMPRESSION zstd)"


def uniform(seed: int, stream: str) -> str:
    """SQL for a number in [0, 1) that depends on the seed, the stream's name and the row's `id`."""
    return f"((hash(xor(hash(id), hash('{seed}/{stream}'))) >> 11) / 9007199254740992)"


def zipf(seed: int, stream: str, keys: int, skew: float) -> str:
    """SQL for a key in 1..keys. Popular keys are scattered, as real IDs are."""
    power = 1 - skew
    rank = f"floor(pow({(keys + 1) ** power - 1} * {uniform(seed, stream)} + 1, {1 / power}))::BIGINT"
    return f"({rank} * 7919 % {keys} + 1)::INTEGER"


def sales_query(seed: int, first_id: int, rows: int, day: str) -> str:
    return f"""
        WITH drawn AS (
            SELECT id, ({day})::DATE AS sale_date,
                   {zipf(seed, "store", STORES, 0.7)} AS store_id,
                   {zipf(seed, "product", PRODUCTS, 0.95)} AS product_id,
                   {zipf(seed, "customer", CUSTOMERS, 0.6)} AS customer_id,
                   (1 + floor(9 * pow({uniform(seed, "quantity")}, 3)))::INTEGER AS quantity,
                   ((99 + hash(product_id) % 19900) * 0.01)::DECIMAL(12, 2) AS unit_price,
                   ([0, 0, 0, 0.05, 0.1, 0.25])[1 + floor(6 * {uniform(seed, "discount")})::INTEGER] AS discount_rate
            FROM range({first_id}, {first_id + rows}) AS ids(id))
        SELECT id AS sale_id, sale_date,
               sale_date + to_seconds(floor(25200 + 54000 * {uniform(seed, "time")})) AS sold_at,
               store_id, product_id, customer_id, quantity, unit_price,
               (quantity * unit_price * discount_rate)::DECIMAL(12, 2) AS discount,
               (quantity * unit_price - discount)::DECIMAL(12, 2) AS revenue,
               (quantity * unit_price * (0.5 + 0.2 * {uniform(seed, "cost")}))::DECIMAL(12, 2) AS cost,
               (['store', 'store', 'store', 'web', 'web', 'app', 'phone'])
                   [1 + floor(7 * {uniform(seed, "channel")})::INTEGER] AS channel,
               (['card', 'card', 'card', 'cash', 'voucher'])
                   [1 + floor(5 * {uniform(seed, "payment")})::INTEGER] AS payment,
               CASE WHEN {uniform(seed, "promo")} < 0.05 THEN 'PROMO' || hash(id) % 200 END AS promo_code
        FROM drawn ORDER BY {SORT_ORDER}, sold_at"""


def dimension_queries(seed: int) -> dict[str, str]:
    return {
        "stores": f"""SELECT id::INTEGER AS store_id, 'Store ' || id AS store_name,
                       'Region ' || floor({REGIONS} * {uniform(seed, "region")})::INTEGER AS region
                FROM range(1, {STORES + 1}) AS ids(id)""",
        "products": f"""SELECT id::INTEGER AS product_id, 'Product ' || id AS product_name,
                       'Category ' || floor({CATEGORIES} * {uniform(seed, "category")})::INTEGER AS category,
                       'Brand ' || floor({BRANDS} * {uniform(seed, "brand")})::INTEGER AS brand
                FROM range(1, {PRODUCTS + 1}) AS ids(id)""",
    }


def write_parquet(query: str, path: Path) -> Path:
    if not path.exists():
        path.parent.mkdir(parents=True, exist_ok=True)
        partial = path.with_suffix(".partial")
        with duckdb.connect(config={"threads": 1}) as db:
            db.execute(f"COPY ({query}) TO $1 {PARQUET}", [str(partial)])
        partial.rename(path)
    return path


def write_native_copy(path: Path, table_files: dict[str, list[Path]]) -> None:
    if path.exists():
        return
    partial = path.with_suffix(".partial")
    partial.unlink(missing_ok=True)
    with duckdb.connect(partial, config={"storage_compatibility_version": "latest"}) as db:
        db.execute("SET enable_progress_bar = false")
        for table, files in table_files.items():
            db.execute(f"CREATE TABLE {table} AS FROM read_parquet($1)", [[str(file) for file in files]])
    partial.rename(path)


@dataclass(frozen=True)
class Sales:
    """The source files, which are kept in `folder` and made when first needed."""

    folder: Path
    rows: int
    seed: int

    @property
    def native_copy(self) -> Path:
        """All three tables in DuckDB's own storage, in the same order."""
        return self.folder / f"native-{duckdb.__version__}.duckdb"

    def day_file(self, day: date) -> Path:
        return self.folder / "sales" / f"{day}.parquet"

    def table_files(self) -> dict[str, list[Path]]:
        return {
            "stores": [self.folder / "stores.parquet"],
            "products": [self.folder / "products.parquet"],
            "sales": [self.day_file(LAST_DAY - timedelta(back)) for back in reversed(range(DAYS))],
        }

    def load_file(self, number: int) -> Path:
        """Mostly rows of the last day, and some that arrive late."""
        late = f"floor({LATEST_ARRIVAL_DAYS} * {uniform(self.seed, 'delay')})::INTEGER + 1"
        day = f"DATE '{LAST_DAY}' - CASE WHEN {uniform(self.seed, 'late')} < {LATE_SHARE} THEN {late} ELSE 0 END"
        query = sales_query(self.seed, self.rows + number * LOAD_ROWS, LOAD_ROWS, day)
        return write_parquet(query, self.folder / "loads" / f"{number}.parquet")

    def dimension_files(self) -> dict[str, Path]:
        files = self.table_files()
        return {table: write_parquet(query, files[table][0]) for table, query in dimension_queries(self.seed).items()}

    def generate(self) -> None:
        self.dimension_files()
        files = self.table_files()
        starts = [self.rows * day // DAYS for day in range(DAYS + 1)]
        queries = [
            sales_query(self.seed, starts[i], starts[i + 1] - starts[i], f"'{path.stem}'")
            for i, path in enumerate(files["sales"])
        ]
        with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
            list(pool.map(write_parquet, queries, files["sales"]))
        write_native_copy(self.native_copy, files)
