"""The loads, corrections and changes of dimensions that go on beside the queries."""

import random
from pathlib import Path

import duckdb

from bench.harness.portal.writes import Write
from bench.retail.data import DAYS, SUBCATEGORIES, Retailer

WRITE_PERIODS_S = {"load": 1.5, "correction": 20, "dimension": 30}
BASKETS_A_LOAD = 300
MERGE = """MERGE INTO sales USING fixes ON sales.line_id = fixes.line_id AND sales.sale_date = fixes.sale_date
WHEN MATCHED AND fixes.is_keyed_by_hand THEN DELETE
WHEN MATCHED THEN UPDATE SET discount_amount = fixes.discount_amount, net_amount = fixes.net_amount,
  revision = fixes.revision
WHEN NOT MATCHED AND NOT fixes.is_keyed_by_hand THEN INSERT VALUES ({values})"""


def correction_query(retailer: Retailer, rng: random.Random, revision: int) -> str:
    """Reprices a fifth of one store's past day, of which MERGE deletes a few lines, and adds some that were missed."""
    a_day = retailer.baskets // DAYS
    first = retailer.baskets - a_day * (2 + int(60 * rng.random() ** 2))
    return f"""WITH chosen AS (
          SELECT * REPLACE (discount_amount + 0.05 AS discount_amount, net_amount - 0.05 AS net_amount,
            {revision} AS revision)
          FROM ({retailer.sales_query(f"range({first}, {first + a_day})")})
          WHERE store_id = {rng.randint(1, retailer.stores)} AND hash(line_id + {revision}) % 5 = 0)
        FROM chosen UNION ALL
        SELECT * REPLACE (line_id + 14 AS line_id, 15 AS line_no)
        FROM chosen WHERE line_no = 1 AND basket_id % 10 = 0"""


def dimension_change(retailer: Retailer, rng: random.Random, number: int) -> str:
    product, store = rng.randint(1, retailer.products), rng.randint(1, retailer.stores)
    return [
        f"UPDATE products SET supplier_id = {rng.randint(1, retailer.suppliers)} WHERE product_id = {product}",
        f"UPDATE stores SET manager = 'Manager {store}-{number}' WHERE store_id = {store}",
        f"UPDATE products SET subcategory_id = {rng.randint(1, SUBCATEGORIES)} WHERE product_id = {product}",
        f"UPDATE stores SET area = 'Area {rng.randint(1, retailer.areas)}' WHERE store_id = {store}",
    ][number % 4]


def make_write(retailer: Retailer, kind: str, number: int, rng: random.Random, folder: Path) -> Write:
    if kind == "dimension":
        return Write(kind, dimension_change(retailer, rng, number))
    file = folder / f"{kind}-{number}.csv"
    with duckdb.connect(config={"threads": 1}) as db:
        if kind == "load":
            first = retailer.baskets + number * BASKETS_A_LOAD
            db.sql(retailer.sales_query(f"range({first}, {first + BASKETS_A_LOAD})")).write_csv(str(file))
            return Write(kind, rows={"sales": file})
        rows = db.sql(correction_query(retailer, rng, number + 1))
        rows.write_csv(str(file))
        merge = MERGE.format(values=", ".join(f"fixes.{name}" for name in rows.columns))
    return Write(kind, merge, {"fixes": file}, "CREATE OR REPLACE TEMP TABLE fixes AS SELECT * FROM sales LIMIT 0")
