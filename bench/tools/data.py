"""A food delivery firm's fifteen months of orders, in eight time zones. Every value follows from the seed."""

import hashlib
import os
import uuid
import zlib
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from pathlib import Path

import duckdb

# The first rows end at this moment, and the loads go on from it.
LOADED_UNTIL = datetime(2026, 9, 16, 16, 5, tzinfo=UTC)
DAYS = 455
FIRST_MOMENT = LOADED_UNTIL - timedelta(DAYS)
GROWTH = 0.85  # An order's place in time is its place in the numbering, to this power.
ORDERS_A_FILE = 1_000_000
ORDERS_A_LOAD, LOAD_EVERY_S = 150, 2
# An order has about 2.2 lines, 0.8 deliveries and 0.03 refunds.
ROWS_AN_ORDER = 4.03
FACTS = ("orders", "order_lines", "deliveries", "refunds")
BRANDS, ITEMS_A_BRAND, CITIES = 400, 60, 64
# Each market has its country, its time zone, its currency, and about what that is worth in euros.
MARKETS = [
    ("DE", "Europe/Berlin", "EUR", 1),
    ("US", "America/New_York", "USD", 0.9),
    ("GB", "Europe/London", "GBP", 1.17),
    ("IN", "Asia/Kolkata", "INR", 0.011),
    ("US", "America/Los_Angeles", "USD", 0.9),
    ("PL", "Europe/Warsaw", "PLN", 0.23),
    ("BR", "America/Sao_Paulo", "BRL", 0.17),
    ("AU", "Australia/Sydney", "AUD", 0.6),
]
PLATFORMS = ["ios", "android", "web", "phone"]
CUISINES = ["pizza", "burgers", "indian", "sushi", "chinese", "mexican", "salads", "thai", "bakery", "kebab"]
CATEGORIES = ["mains", "sides", "drinks", "desserts", "meal deals", "sauces"]
PLANS = ["basic", "plus", "premium", "exclusive"]


def moment(time: datetime) -> str:
    return f"TIMESTAMPTZ '{time.isoformat(' ')}'"


def connect(**config: str | int) -> duckdb.DuckDBPyConnection:
    db = duckdb.connect(config={**config})
    db.execute("SET GLOBAL TimeZone = 'UTC'; SET enable_progress_bar = false")
    return db


def tiers_query(orders: str, until: datetime) -> str:
    """The dbt model `restaurant_tiers`, which ranks restaurants by the four weeks before `until`."""
    return f"""SELECT restaurant_id, count(*) AS recent_orders,
          CASE ntile(4) OVER (ORDER BY count(*) DESC, restaurant_id)
            WHEN 1 THEN 'key account' WHEN 2 THEN 'growing' WHEN 3 THEN 'steady' ELSE 'at risk' END AS tier
        FROM {orders} WHERE placed_at >= {moment(until - timedelta(28))} AND placed_at < {moment(until)}
          AND status = 'completed' GROUP BY restaurant_id"""


@dataclass(frozen=True)
class Firm:
    """`lines` counts the rows of all four facts. Restaurants, cities, brands, items and orders are numbered from 0."""

    folder: Path
    lines: int
    seed: int

    @property
    def orders(self) -> int:
        return int(self.lines / ROWS_AN_ORDER)

    @property
    def restaurants(self) -> int:
        return max(self.lines // 33_000, 200)

    @property
    def customers(self) -> int:
        return self.orders // 25

    def first_order_of_last(self, days: float) -> int:
        return int(self.orders * (1 - days / DAYS) ** (1 / GROWTH))

    def key(self, kind: str, number: int) -> str:
        """A UUID without any order, like the random ones that applications make."""
        return str(uuid.UUID(hashlib.md5(f"{kind}{self.seed}-{number}".encode()).hexdigest()))

    def _key(self, kind: str, number: str) -> str:
        return f"md5('{kind}{self.seed}-' || {number})::UUID"

    def _draw(self, name: str, key: str, count: int, skew: float = 1) -> str:
        """SQL for a number below `count` that depends on the name and key alone. A skew favours the low ones."""
        salt = zlib.crc32(f"{self.seed} {name}".encode())
        uniform = f"(hash(xor(hash(({key})::BIGINT), {salt}::UBIGINT)) >> 24) / {2**40}"
        return f"floor({count} * pow({uniform}, {skew}))::INTEGER"

    def _pick(self, key: str, values: list[str], skew: float = 2) -> str:
        return f"{values}[1 + {self._draw(values[0], key, len(values), skew)}]"

    def _brand_of(self, restaurant: str) -> str:
        return self._draw("brand", restaurant, BRANDS, 2.5)

    def _city_of(self, restaurant: str) -> str:
        return self._draw("city", restaurant, CITIES, 1.8)

    @staticmethod
    def _market(city: str, part: int) -> str:
        return f"{[market[part] for market in MARKETS]}[1 + {city} % {len(MARKETS)}]"

    def _city_id(self, city: str) -> str:
        return f"lower({self._market(city, 0)}) || '-city-' || {city}"

    def dimensions(self) -> dict[str, str]:
        draw, pick, key = self._draw, self._pick, self._key
        first_day = f"DATE '{FIRST_MOMENT.date() - timedelta(60)}'"
        rates = ", ".join(sorted({f"('{currency}', {worth})" for _, _, currency, worth in MARKETS}))
        return {
            "cities": f"""SELECT {self._city_id("n")} AS city_id, 'City ' || n AS city_name,
                {self._market("n", 0)} AS country_code, {self._market("n", 1)} AS time_zone
                FROM range({CITIES}) r(n)""",
            "brands": f"""SELECT printf('BR-%04d', n) AS brand_id, 'Brand ' || n AS brand_name,
                {pick("n", CUISINES, 1.5)} AS cuisine, 'Group ' || {draw("group", "n", 40, 2)} AS parent_group
                FROM range({BRANDS}) r(n)""",
            "restaurants": f"""SELECT {key("restaurant", "n")} AS restaurant_id, 'Restaurant ' || n AS restaurant_name,
                printf('BR-%04d', {self._brand_of("n")}) AS brand_id, {draw("dark", "n", 12)} = 0 AS is_dark_kitchen
                FROM range({self.restaurants}) r(n)""",
            "restaurant_plans": f"""SELECT {key("restaurant", "n")} AS restaurant_id,
                {pick("n * 4 + step", PLANS)} AS plan_name,
                (0.12 + 0.02 * {draw("commission", "n * 4 + step", 9)})::DECIMAL(4, 2) AS commission_rate,
                {moment(FIRST_MOMENT)} + to_days(if(step = 0, -60, step * 110 + {draw("signed", "n * 4 + step", 100)})
                  ::INTEGER) AS valid_from,
                lead(valid_from) OVER (PARTITION BY n ORDER BY step) AS valid_to
                FROM range({self.restaurants}) r(n), range(4) s(step)
                WHERE step = 0 OR {draw("changed", "n * 4 + step", 2)} = 0 ORDER BY n, step""",
            "menu_items": f"""SELECT printf('B%04d-%02d', n // {ITEMS_A_BRAND}, n % {ITEMS_A_BRAND}) AS sku,
                'Dish ' || n AS item_name, {pick("n", CATEGORIES, 1.5)} AS category,
                {draw("vegan", "n", 6)} = 0 AS is_vegan FROM range({BRANDS * ITEMS_A_BRAND}) r(n)""",
            "customers": f"""SELECT {key("customer", "n")} AS customer_id,
                {first_day} - {draw("joined", "n", 900)} AS signed_up_on,
                {pick("n", ["organic", "paid social", "referral", "search ads", "partner"])} AS acquisition_channel,
                {draw("subscriber", "n", 5)} = 0 AS is_subscriber FROM range({self.customers}) r(n)""",
            "fx_rates": f"""SELECT {first_day} + n::INTEGER AS rate_date, currency,
                if(worth = 1, 1, worth * (1 + 0.04 * sin(n / 45 + worth * 9)))::DECIMAL(10, 6) AS eur_rate
                FROM range({DAYS + 180}) r(n), (VALUES {rates}) v(currency, worth) ORDER BY ALL""",
            "time_spine": f"""SELECT {first_day} + n::INTEGER AS date_day, strftime(date_day, '%Y-%m') AS year_month
                FROM range({DAYS + 180}) r(n)""",
        }

    def facts(self, first: int, end: int) -> dict[str, str]:
        """The queries for those orders' rows, in order of arrival. One order in fifty comes up to six hours late."""
        draw, pick, key = self._draw, self._pick, self._key
        on_time = f"""if(n < {self.orders}, floor(pow(n / {self.orders}, {GROWTH}) * {DAYS * 86400}),
            {DAYS * 86400} + (n - {self.orders}) // {ORDERS_A_LOAD} * {LOAD_EVERY_S})"""
        orders = f"""(SELECT n, {key("order", "n")} AS order_id,
              printf('ORD-%09X', n * 7919 % 68719476731) AS order_ref,
              {FIRST_MOMENT.timestamp():.0f} + {on_time} - if({draw("late", "n", 50)} = 0, {draw("lag", "n", 21600)}, 0)
                AS second,
              to_timestamp(second) AS placed_at, {draw("restaurant", "n", self.restaurants, 2)} AS restaurant,
              {key("restaurant", "restaurant")} AS restaurant_id, {self._city_of("restaurant")} AS city,
              {self._city_id("city")} AS city_id, {self._market("city", 2)} AS currency,
              round(1 / {self._market("city", 3)})::INTEGER AS price_level, {draw("fate", "n", 100)} AS fate,
              1 + {draw("lines", "n", 5, 2.3)} AS line_count, 450 + 10 * {draw("price", "n", 150, 2)} AS cents,
              {draw("pickup", "n", 5)} > 0 AS is_delivered
            FROM range({first}, {end}) r(n))"""

        def money(cents: str) -> str:
            return f"(0.01 * price_level * ({cents}))::DECIMAL(12, 2)"

        # Each later line costs half of the first, and an order's subtotal is the sum of its lines.
        subtotal = money("cents + cents // 2 * (line_count - 1)")
        customer = f"(restaurant::BIGINT * 331 + {draw('customer', 'n', max(self.customers // 300, 9), 2)})"
        return {
            "orders": f"""SELECT order_id, order_ref, placed_at,
                {key("customer", f"{customer} % {self.customers}")} AS customer_id, restaurant_id, city_id,
                CASE WHEN fate < 3 THEN 'refunded' WHEN fate < 7 THEN 'cancelled' ELSE 'completed' END AS status,
                {pick("n", PLATFORMS)} AS platform, if(is_delivered, 'delivery', 'pickup') AS fulfilment,
                {pick("n", ["card", "wallet", "cash", "voucher"])} AS payment_method,
                if({draw("promo", "n", 7)} = 0, 'TASTY' || {draw("code", "n", 300, 3)}, NULL) AS promo_code,
                currency, {subtotal} AS subtotal,
                {money(f"if(is_delivered, 99 + 100 * {draw('fee', 'n', 4)}, 0)")} AS delivery_fee,
                {money("if(promo_code IS NULL, 0, 300)")} AS discount,
                {money(f"50 * {draw('tip', 'n', 9, 3)}")} AS tip,
                (subtotal + delivery_fee + tip - discount)::DECIMAL(12, 2) AS total,
                {draw("first", "n", 14)} = 0 AS is_first_order,
                if(fate % 3 = 0, 5 - {draw("rating", "n", 5, 3)}, NULL)::SMALLINT AS rating,
                to_timestamp(second + 3600) AS updated_at FROM {orders}""",
            "order_lines": f"""SELECT order_id, line_no::SMALLINT AS line_no, placed_at, restaurant_id, city_id,
                printf('B%04d-%02d', {self._brand_of("restaurant")},
                  {draw("dish", "n * 8 + line_no", ITEMS_A_BRAND, 3)}) AS sku,
                1 + {draw("quantity", "n * 8 + line_no", 4, 5)} AS quantity,
                {money("if(line_no = 1, cents, cents // 2)")} AS amount, currency
                FROM (SELECT *, unnest(range(1, line_count + 1)) AS line_no FROM {orders})""",
            "deliveries": f"""SELECT 'dlv_' || left(md5('delivery' || n), 16) AS delivery_id, order_ref, placed_at,
                restaurant_id, city_id, 'courier-' || city || '-' || {draw("courier", "n", 400, 1.5)} AS courier_id,
                {pick("n", ["bicycle", "scooter", "e-bike", "car"], 1.5)} AS vehicle,
                300 + {draw("distance", "n", 7000, 2)} AS distance_m, 30 + distance_m // 1500 * 5 AS promised_minutes,
                14 + distance_m // 400 + {draw("delay", "n", 45, 3)} AS delivery_minutes,
                to_timestamp(second + 60 * delivery_minutes) AS delivered_at FROM {orders} WHERE is_delivered""",
            "refunds": f"""SELECT 're_' || left(md5('refund' || n), 16) AS refund_id, order_id,
                to_timestamp(least(second + {draw("claim", "n", 172800, 3)},
                  greatest(second, {LOADED_UNTIL.timestamp():.0f}))) AS refunded_at,
                {pick("n", ["missing item", "late", "cold food", "wrong order"])} AS reason,
                {subtotal} AS refund_amount FROM {orders} WHERE fate < 3""",
        }

    def table_files(self) -> dict[str, list[Path]]:
        """Makes those that are missing."""
        folder = self.folder / f"tools-source-{self.lines}-{self.seed}"
        folder.mkdir(parents=True, exist_ok=True)
        parts = [self.facts(n, min(n + ORDERS_A_FILE, self.orders)) for n in range(0, self.orders, ORDERS_A_FILE)]
        queries = {table: [part[table] for part in parts] for table in FACTS}
        queries |= {table: [query] for table, query in self.dimensions().items()}
        recent = self.facts(self.first_order_of_last(60), self.first_order_of_last(28))["orders"]
        queries["restaurant_tiers"] = [tiers_query(f"({recent})", LOADED_UNTIL - timedelta(30))]

        def made(file: Path, query: str) -> Path:
            if not file.exists():
                with connect(threads=1) as db:
                    db.sql(query).write_parquet(str(draft := file.with_suffix(".draft")), compression="zstd")
                draft.rename(file)
            return file

        with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
            making = {
                table: [pool.submit(made, folder / f"{table}-{n:04}.parquet", query) for n, query in enumerate(own)]
                for table, own in queries.items()
            }
            return {table: [file.result() for file in files] for table, files in making.items()}
