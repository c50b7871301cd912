"""An online marketplace's two years of order items, and their dimensions. Every value follows from the seed."""

import os
import zlib
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from datetime import date, timedelta
from pathlib import Path

import duckdb

DAYS = 730
TODAY = date(2026, 10, 21)
FIRST_DAY = TODAY - timedelta(DAYS - 1)
ROWS_A_FILE = 5_000_000
SELLERS, BRANDS, WAREHOUSES, COUNTRIES = 8000, 2500, 72, 24
VERTICALS, FAMILIES, CATEGORIES = 12, 96, 960
DEVICES = ["android", "ios", "desktop", "tablet"]
SOURCES = ["search", "direct", "ads", "email", "social", "affiliate"]
PAYMENTS = ["card", "wallet", "invoice", "instalments", "voucher"]
SPEEDS = ["standard", "express", "locker"]
TIERS = ["basic", "silver", "gold", "platinum"]

# By alias: the table, how it joins, and the columns that reports use. A parent comes before its children.
DIMENSIONS = {
    "d": ("calendar", "f.date_key = d.date_key", "calendar_date week_start month_start quarter_name weekday_no"),
    "l": ("listings", "f.listing_id = l.listing_id", "title item_condition"),
    "b": ("brands", "l.brand_id = b.brand_id", "brand_name is_own_label"),
    "c": ("categories", "l.category_id = c.category_id", "category_name"),
    "m": ("families", "c.family_id = m.family_id", "family_name vertical"),
    "s": ("sellers", "f.seller_id = s.seller_id", "seller_name tier account_manager"),
    "w": ("warehouses", "f.warehouse_id = w.warehouse_id", "warehouse_code is_automated"),
    "n": ("countries", "f.country_id = n.country_id", "country_name region"),
}
JOINS = {alias: f"JOIN {table} AS {alias} ON {on}" for alias, (table, on, _) in DIMENSIONS.items()}
ALIAS_OF = {column: alias for alias, (_, _, columns) in DIMENSIONS.items() for column in columns.split()}
WIDE_VIEW = f"""CREATE OR REPLACE VIEW item_report AS
SELECT f.*, {", ".join(f"{alias}.{column}" for column, alias in ALIAS_OF.items())}
FROM order_items AS f {" ".join(f"LEFT {join}" for join in JOINS.values())}"""


@dataclass(frozen=True)
class Marketplace:
    rows: int
    seed: int

    @property
    def listings(self) -> int:
        return max(self.rows // 250, 1000)

    @property
    def buyers(self) -> int:
        return self.rows // 15

    @property
    def orders(self) -> int:
        return self.rows // 5 * 2

    def _draw(self, name: str, key: str, count: int, skew: float = 1) -> str:
        """SQL for a number from 1 to `count` that depends on the name and key alone. A skew favours the low ones."""
        salt = zlib.crc32(f"{self.seed} {name}".encode())
        uniform = f"(hash(xor(hash(({key})::BIGINT), {salt}::UBIGINT)) >> 24) / {2**40}"
        return f"(1 + floor({count} * pow({uniform}, {skew})))::INTEGER"

    def _pick(self, key: str, values: list[str]) -> str:
        return f"{values}[{self._draw(values[0], key, len(values), 2)}]"

    def dimensions(self) -> dict[str, str]:
        draw, pick = self._draw, self._pick
        columns = {
            "calendar": (
                DAYS + 90,
                f"""DATE '{FIRST_DAY}' + (id - 15) AS calendar_date,
                strftime(calendar_date, '%Y%m%d')::INTEGER AS date_key, isodow(calendar_date)::INTEGER AS weekday_no,
                date_trunc('week', calendar_date)::DATE AS week_start,
                date_trunc('month', calendar_date)::DATE AS month_start,
                year(calendar_date) || 'Q' || quarter(calendar_date) AS quarter_name""",
            ),
            "listings": (
                self.listings,
                f"""id AS listing_id, 'Item ' || left(md5(id::TEXT), 20) AS title,
                {draw("brand", "id", BRANDS, 2.5)} AS brand_id, {draw("category", "id", CATEGORIES, 2)} AS category_id,
                {pick("id", ["new", "refurbished", "used"])} AS item_condition""",
            ),
            "brands": (BRANDS, "id AS brand_id, 'Brand ' || id AS brand_name, id % 40 = 3 AS is_own_label"),
            "categories": (
                CATEGORIES,
                f"id AS category_id, 'Category ' || id AS category_name, 1 + id % {FAMILIES} AS family_id",
            ),
            "families": (
                FAMILIES,
                f"id AS family_id, 'Family ' || id AS family_name, 'Vertical ' || (1 + id % {VERTICALS}) AS vertical",
            ),
            "sellers": (
                SELLERS,
                f"""id AS seller_id, 'Seller ' || id AS seller_name, {pick("id", TIERS)} AS tier,
                CASE WHEN id < 2000 THEN 'Manager ' || id % 60 END AS account_manager""",
            ),
            "warehouses": (WAREHOUSES, "id AS warehouse_id, 'FC' || id AS warehouse_code, id % 4 = 1 AS is_automated"),
            "countries": (COUNTRIES, "id AS country_id, 'Country ' || id AS country_name, 'Zone ' || id % 5 AS region"),
        }
        return {
            table: f"SELECT {values} FROM (SELECT range::INTEGER + 1 AS id FROM range({count}))"
            for table, (count, values) in columns.items()
        }

    def items(self, first: int, end: int) -> str:
        """The query for those rows, in order of arrival. Trade grows, and 3% of orders come up to ten days late."""
        draw, pick, order = self._draw, self._pick, "order_id"
        return f"""WITH numbered AS (
          SELECT range AS item_id, range // 5 * 2 + (range % 5 >= {draw("split", "range // 5", 4)})::INTEGER AS order_id
          FROM range({first}, {end})
        ), keyed AS (
          SELECT *, TIMESTAMP '{FIRST_DAY}' + to_seconds(
              least(pow(order_id / {self.orders}, 0.8) * {DAYS * 86400 - 43200}, {DAYS * 86400 - 1})::BIGINT
              - if({draw("late", order, 100)} <= 3, {draw("delay", order, 864000, 2)}, 0)) AS ordered_at,
            {draw("buyer", order, self.buyers, 2)}::BIGINT AS buyer_id,
            {draw("country", "buyer_id", COUNTRIES, 2.5)} AS country_id,
            (1 + {draw("listing", "item_id", self.listings, 3)}::BIGINT * 7919 % {self.listings})::INT AS listing_id,
            {draw("fate", "item_id", 100)} AS fate, {draw("quantity", "item_id", 5, 6)} AS quantity
          FROM numbered
        )
        SELECT * EXCLUDE (fate), ordered_at::DATE AS order_date,
          (year(order_date) * 10000 + month(order_date) * 100 + day(order_date))::INTEGER AS date_key,
          {draw("seller", "listing_id", SELLERS, 3)} AS seller_id,
          if(listing_id % 10 < 7, country_id * 3 + 1 - {draw("site", "item_id", 3, 2)}, NULL) AS warehouse_id,
          {pick(order, DEVICES)} AS device, {pick(order, SOURCES)} AS traffic_source,
          {pick("buyer_id", PAYMENTS)} AS payment_method, {pick(order, SPEEDS)} AS shipping_speed,
          'Carrier ' || {draw("carrier", order, 14, 2)} AS carrier,
          (9999 + {draw("postcode", "buyer_id", 90000)})::TEXT AS postcode,
          if({draw("coupon", order, 8)} = 1, 'SAVE' || {draw("code", order, 400, 3)}, NULL) AS coupon_code,
          CASE WHEN fate <= 2 THEN 'cancelled' WHEN fate <= 9 THEN 'returned' ELSE 'fulfilled' END AS status,
          if(fate BETWEEN 3 AND 9, {pick("item_id", ["size", "unwanted", "damaged", "late"])}, NULL) AS return_reason,
          ((299 + {draw("price", "listing_id", 40000, 4)}) * 0.01)::DECIMAL(10, 2) AS unit_price,
          if(coupon_code IS NULL, 0, unit_price * quantity * 0.15)::DECIMAL(12, 2) AS discount,
          (unit_price * quantity - discount)::DECIMAL(12, 2) AS gmv,
          (gmv * 0.12)::DECIMAL(12, 2) AS commission, (gmv * 0.19)::DECIMAL(12, 2) AS tax,
          (({draw("fee", order, 4, 2)} - 1) * 2.45)::DECIMAL(8, 2) AS shipping_fee,
          if(fate BETWEEN 3 AND 9, gmv, NULL) AS refund,
          {draw("weight", "listing_id", 20000, 4)} * quantity AS weight_grams,
          (2 + {draw("promise", order, 5)})::SMALLINT AS promised_days,
          if(fate > 2, {draw("delivery", "item_id", 8, 3)}, NULL)::SMALLINT AS delivery_days,
          if(fate % 6 = 0, 6 - {draw("rating", "item_id", 5, 3)}, NULL)::SMALLINT AS rating,
          {draw("member", "buyer_id", 3)} = 1 AS is_member, {draw("gift", order, 25)} = 1 AS is_gift,
          {draw("sponsored", "item_id", 7)} = 1 AS is_sponsored
        FROM keyed"""

    def table_files(self, parent: Path) -> dict[str, list[Path]]:
        """Makes those that are missing."""
        folder = parent / f"marketplace-source-{self.rows}-{self.seed}"
        folder.mkdir(parents=True, exist_ok=True)
        queries = {table: [query] for table, query in self.dimensions().items()}
        queries["order_items"] = [
            self.items(n, min(n + ROWS_A_FILE, self.rows)) for n in range(0, self.rows, ROWS_A_FILE)
        ]

        def made(file: Path, query: str) -> Path:
            if not file.exists():
                with duckdb.connect(config={"threads": 1}) as db:
                    db.execute("SET enable_progress_bar = false")
                    db.sql(query).write_parquet(str(draft := file.with_suffix(".draft")), compression="zstd")
                draft.rename(file)
            return file

        with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
            return {
                table: list(pool.map(made, [folder / f"{table}-{n:04}.parquet" for n in range(len(parts))], parts))
                for table, parts in queries.items()
            }
