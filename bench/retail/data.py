"""A retailer's tables, as DuckDB's SQL of a seed. A basket's number decides all about it, so any range can be made."""

from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from datetime import date, timedelta
from os import sched_getaffinity
from pathlib import Path

import duckdb

FIRST_DAY = date(2025, 2, 2)  # A Sunday, which begins a fiscal year.
DAYS = 487
TODAY = FIRST_DAY + timedelta(DAYS - 1)
LINES_A_STORE = 1_666_667
LINES_A_BASKET = 4.56
BASKETS_A_FILE = 600_000
MOST_DAYS_LATE, MOST_DAYS_TO_RETURN = 30, 20
DEPARTMENTS, CATEGORIES, SUBCATEGORIES = 16, 192, 1152
CHANNELS = ["till", "self-checkout", "click and collect", "delivery"]

WIDE_VIEW = """CREATE OR REPLACE VIEW sales_wide AS
SELECT s.*, c.fiscal_year, c.fiscal_period, c.fiscal_week, c.week_key, c.week_start, c.day_name, st.store_name,
  st.area, st.region, st.store_format, st.manager, p.sku, p.product_name, p.brand, p.is_own_label, p.supplier_id,
  su.supplier_name, su.country, sc.subcategory, ca.category, d.department
FROM sales s
LEFT JOIN calendar c ON c.cal_date = s.sale_date
LEFT JOIN stores st ON st.store_id = s.store_id
LEFT JOIN products p ON p.product_id = s.product_id
LEFT JOIN suppliers su ON su.supplier_id = p.supplier_id
LEFT JOIN subcategories sc ON sc.subcategory_id = p.subcategory_id
LEFT JOIN categories ca ON ca.category_id = sc.category_id
LEFT JOIN departments d ON d.department_id = ca.department_id"""


@dataclass(frozen=True)
class Retailer:
    folder: Path
    lines: int
    seed: int

    @property
    def baskets(self) -> int:
        return int(self.lines / LINES_A_BASKET)

    @property
    def stores(self) -> int:
        return max(round(self.lines / LINES_A_STORE), 8)

    @property
    def areas(self) -> int:
        return max(self.stores // 10, 2)

    @property
    def products(self) -> int:
        return 20_000 + 250 * self.stores

    @property
    def suppliers(self) -> int:
        return self.products // 60

    @property
    def customers_a_store(self) -> int:
        return max(self.baskets // self.stores // 12, 10)

    def _uniform(self, key: str, salt: int) -> str:
        return f"(hash(({key})::BIGINT * 64 + {salt} + {self.seed << 44}) % 1000000007 / 1000000007.0::DOUBLE)"

    def _pick(self, key: str, salt: int, count: int, skew: float = 1) -> str:
        """From 0. With a skew above 1, low numbers are commoner."""
        return f"floor({count} * pow({self._uniform(key, salt)}, {skew}))::INTEGER"

    def _one_of(self, key: str, salt: int, values: list[str], skew: float = 2) -> str:
        return f"{values}[1 + {self._pick(key, salt, len(values), skew)}]"

    def baskets_query(self, baskets: str) -> str:
        """When, where and by whom the relation's basket numbers were bought."""
        chance, pick = self._uniform, self._pick
        progress = f"(b * {DAYS - 0.5}::DOUBLE / {self.baskets})"
        late = f"CASE WHEN {chance('b', 0)} < 0.02 THEN 1 + {pick('b', 1, MOST_DAYS_LATE, 3)} ELSE 0 END"
        home = f"CASE WHEN {chance('b', 5)} < 0.85 THEN store_id - 1 ELSE {pick('b', 6, self.stores)} END"
        return f"""SELECT b, DATE '{FIRST_DAY}' + least(floor({progress}), {DAYS - 1})::INTEGER AS arrival,
                greatest(arrival - {late}, DATE '{FIRST_DAY}') AS sale_date,
                to_seconds(7 * 3600 + floor({progress} % 1 * 15 * 3600)) AS clock,
                1 + {pick("b", 2, self.stores, 1.5)} AS store_id,
                CASE WHEN {chance("b", 3)} < 0.65
                  THEN 1 + {pick("b", 4, self.customers_a_store, 2)}::BIGINT * {self.stores} + {home} END AS customer_id
              FROM {baskets} numbers(b)"""

    def sales_query(self, baskets: str) -> str:
        """The lines of the relation's basket numbers. Those past `self.baskets` arrive today."""
        chance, pick, one_of = self._uniform, self._pick, self._one_of
        return f"""
        SELECT line AS line_id, b AS basket_id, line_no::SMALLINT AS line_no,
          'R' || store_id || '-' || b AS receipt_no, sale_date, sale_date + clock AS sold_at,
          arrival + clock + INTERVAL 2 MINUTE AS loaded_at, store_id,
          (1 + {pick("b", 7, 14, 1.5)})::SMALLINT AS till_no, store_id * 100 + {pick("b", 8, 60)} AS cashier_id,
          customer_id,
          CASE WHEN customer_id IS NOT NULL THEN {one_of("customer_id", 9, ["blue", "silver", "gold"])} END
            AS loyalty_tier,
          {one_of("b", 10, CHANNELS)} AS channel,
          {one_of("b", 11, ["debit card", "credit card", "phone", "cash", "voucher"])} AS payment_method,
          product_id, (5000000000000 + product_id * 7919::BIGINT)::VARCHAR AS barcode, quantity,
          CASE WHEN product_id % 9 = 0 THEN 'kg' ELSE 'each' END AS unit,
          CASE WHEN product_id % 9 = 0 THEN (0.001 * (50 + {pick("line", 12, 2500, 2)}))::DECIMAL(8, 3) END
            AS weight_kg,
          (0.01 * cents)::DECIMAL(10, 2) AS unit_price, (0.01 * cost_cents)::DECIMAL(10, 2) AS unit_cost,
          (0.01 * gross)::DECIMAL(12, 2) AS gross_amount, (0.01 * discount)::DECIMAL(12, 2) AS discount_amount,
          (0.01 * (gross - discount))::DECIMAL(12, 2) AS net_amount,
          (0.01 * tax_percent)::DECIMAL(4, 2) AS tax_rate,
          (0.01 * ((gross - discount) * tax_percent // 100))::DECIMAL(12, 2) AS tax_amount,
          CASE WHEN {chance("line", 13)} > 0.003 THEN (0.01 * cost_cents * quantity)::DECIMAL(12, 2) END AS cost_amount,
          'EUR' AS currency, is_promo,
          CASE WHEN is_promo THEN (sale_date - DATE '{FIRST_DAY}') // 14 * 100 + product_id % 40 END AS promo_id,
          CASE WHEN is_promo THEN {one_of("product_id", 14, ["price cut", "multibuy", "members", "bundle"])} END
            AS promo_type,
          CASE WHEN {chance("b", 15)} < 0.03 THEN 'SAVE' || {pick("b", 16, 900, 2)} END AS coupon_code,
          CASE WHEN customer_id IS NOT NULL THEN (gross - discount) // 100 END AS points_earned,
          {chance("line", 17)} < 0.004 AS is_voided, {chance("line", 18)} < 0.03 AS is_markdown,
          {chance("line", 19)} < 0.01 AS is_keyed_by_hand, product_id % 23 = 0 AS needs_age_check,
          CASE WHEN {chance("line", 19)} < 0.002 THEN {one_of("line", 20, ["damaged", "shelf price", "goodwill"])} END
            AS override_reason,
          CASE WHEN {chance("b", 10)} > 0.87 THEN lpad({pick("b", 21, 9000)}::VARCHAR, 5, '0') END AS postcode,
          CASE WHEN store_id % 5 = 0 THEN 'pos-legacy' ELSE 'pos-cloud' END AS source_system,
          b // 2000 AS batch_id, 0::SMALLINT AS revision
        FROM (
          SELECT *, b * 16 + line_no AS line,
            (1 + {pick("line", 22, self.products, 3)} * 1000003::BIGINT % {self.products})::INTEGER AS product_id,
            1 + {pick("line", 23, 6, 5)} AS quantity, 39 + 10 * {pick("product_id", 24, 400, 3)} AS cents,
            cents * (55 + product_id % 30) // 100 AS cost_cents, cents * quantity AS gross,
            {chance("line", 25)} < 0.22 AS is_promo, [0, 7, 19][1 + product_id % 3] AS tax_percent,
            CASE WHEN is_promo THEN gross * (10 + 5 * (product_id % 7)) // 100 ELSE 0 END AS discount
          FROM (
            SELECT *, unnest(range(1, 2 + {pick("b", 26, 12, 2)})) AS line_no FROM (
              {self.baskets_query(baskets)})))"""

    def returns_query(self, sales: str, condition: str = "true") -> str:
        chance, one_of = self._uniform, self._one_of
        days = self._pick("line_id", 40, MOST_DAYS_TO_RETURN + 1, 2)
        return f"""SELECT line_id, basket_id, least(sale_date + {days}, DATE '{TODAY}') AS return_date, store_id,
            product_id, quantity AS returned_quantity, net_amount AS refund_amount,
            {one_of("line_id", 41, ["unwanted", "damaged", "expired", "wrong item"])} AS reason, channel, is_promo
            FROM {sales} WHERE {chance("line_id", 42)} < 0.015 AND {condition} ORDER BY return_date, line_id"""

    def _dimensions(self) -> dict[str, str]:
        chance, pick, one_of = self._uniform, self._pick, self._one_of
        words = ["Classic", "Fresh", "Organic", "Family", "Light", "Extra", "Mini", "Select"]
        return {
            "calendar": f"""SELECT DATE '{FIRST_DAY}' + n::INT AS cal_date, (2025 + n // 364)::INT AS fiscal_year,
                (1 + n % 364 // 91)::INT AS fiscal_quarter,
                (1 + n % 364 // 91 * 3 + least(n % 91 // 28, 2))::INT AS fiscal_period,
                (1 + n % 364 // 7)::INT AS fiscal_week, fiscal_year * 100 + fiscal_week AS week_key,
                cal_date - (n % 7)::INT AS week_start, dayname(cal_date) AS day_name, n % 7 IN (0, 6) AS is_weekend
                FROM range(3 * 364) r(n)""",
            "stores": f"""SELECT n::INT AS store_id, 'Store ' || n AS store_name,
                'Area ' || 1 + n % {self.areas} AS area,
                'Region ' || 1 + n % {self.areas} // 4 AS region,
                {one_of("n", 30, ["supermarket", "convenience", "hypermarket"])} AS store_format,
                'Manager ' || n AS manager, 300 + {pick("n", 31, 5000)} AS floor_sqm
                FROM range(1, {self.stores + 1}) r(n)""",
            # A few products that were sold are not listed.
            "products": f"""SELECT n::INT AS product_id, 'SKU_' || n AS sku,
                {one_of("n", 32, words, 1)} || ' item ' || n AS product_name,
                1 + {pick("n", 33, self.suppliers, 2)} AS supplier_id,
                CASE WHEN {chance("n", 34)} > 0.02 THEN 'Brand ' || supplier_id || '-' || {pick("n", 35, 5, 2)} END
                  AS brand,
                1 + (supplier_id * 37 + {pick("n", 36, 90, 2)}) % {SUBCATEGORIES} AS subcategory_id,
                {chance("n", 37)} < 0.2 AS is_own_label FROM range(1, {self.products + 1}) r(n) WHERE n % 997 > 0""",
            "suppliers": f"""SELECT n::INT AS supplier_id, 'Supplier ' || n AS supplier_name,
                {one_of("n", 38, ["DE", "NL", "FR", "IT", "ES", "PL"])} AS country
                FROM range(1, {self.suppliers + 1}) r(n)""",
            "subcategories": f"""SELECT n::INT AS subcategory_id, 'Subcategory ' || n AS subcategory,
                (1 + (n - 1) // {SUBCATEGORIES // CATEGORIES})::INT AS category_id
                FROM range(1, {SUBCATEGORIES + 1}) r(n)""",
            "categories": f"""SELECT n::INT AS category_id, 'Category ' || n AS category,
                (1 + (n - 1) // {CATEGORIES // DEPARTMENTS})::INT AS department_id
                FROM range(1, {CATEGORIES + 1}) r(n)""",
            "departments": f"""SELECT n::INT AS department_id, 'Department ' || n AS department
                FROM range(1, {DEPARTMENTS + 1}) r(n)""",
        }

    def _file(self, name: str, query: str, parameters: dict[str, list[str]] | None = None) -> Path:
        """Makes it if it is not there yet."""
        file = self.folder / f"source-{self.lines}-{self.seed}" / f"{name}.parquet"
        if not file.exists():
            file.parent.mkdir(parents=True, exist_ok=True)
            unfinished = file.with_suffix(".part")
            with duckdb.connect(config={"threads": 1}) as db:
                db.sql(query, params=parameters).write_parquet(str(unfinished), compression="zstd")
            unfinished.rename(file)
        return file

    def dimension_files(self) -> dict[str, list[Path]]:
        return {name: [self._file(name, query)] for name, query in self._dimensions().items()}

    def table_files(self) -> dict[str, list[Path]]:
        def sales_file(first: int) -> Path:
            end = min(first + BASKETS_A_FILE, self.baskets)
            return self._file(f"sales-{first:012}", self.sales_query(f"range({first}, {end})"))

        with ThreadPoolExecutor(len(sched_getaffinity(0))) as pool:
            sales = list(pool.map(sales_file, range(0, self.baskets, BASKETS_A_FILE)))
        returns = self._file("returns", self.returns_query("read_parquet($sales)"), {"sales": list(map(str, sales))})
        return {"sales": sales, **self.dimension_files(), "returns": [returns]}
