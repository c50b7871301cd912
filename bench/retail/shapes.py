"""The portal's tiles. @name is a field, and each tool's style fills in {FROM} and {WHERE} in its own way.

Each means the same in PostgreSQL and in DuckDB: quotients are floats, and orders are total and place their NULLs.
"""

from dataclasses import dataclass

ANYONE = ("store", "supplier", "area", "chain")
STAFF = ("store", "area", "chain")
MANY_STORES = ("supplier", "area", "chain")

SALES = "sum(@net_amount)"
FLOAT_SALES = f"CAST({SALES} AS DOUBLE PRECISION)"
BASKETS = "count(DISTINCT @basket_id)"


@dataclass(frozen=True)
class Shape:
    sql: str
    scopes: tuple[str, ...] = ANYONE
    weeks: int | None = None  # In place of the page's window; 0 is its last day.
    has_last_year: bool = False


def both_years(aggregate: str, value: str, name: str) -> str:
    return (
        f"{aggregate}CASE WHEN {{THIS_YEAR}} THEN {value} END) AS {name},"
        f" {aggregate}CASE WHEN {{LAST_YEAR}} THEN {value} END) AS {name}_ly"
    )


SHAPES = {
    "totals": Shape(f"""SELECT {SALES} AS sales, sum(@quantity) AS units, {BASKETS} AS baskets,
        {FLOAT_SALES} / NULLIF({BASKETS}, 0) AS basket_value {{FROM}} {{WHERE}} AND NOT @is_voided"""),
    "totals against last year": Shape(
        f"""SELECT {both_years("sum(", "@net_amount", "sales")},
        {both_years("count(DISTINCT ", "@basket_id", "baskets")} {{FROM}} {{WHERE}}""",
        has_last_year=True,
    ),
    "days": Shape(f"SELECT @sale_date AS sale_date, {SALES} AS sales {{FROM}} {{WHERE}} GROUP BY 1 ORDER BY 1"),
    "hours": Shape(
        f"""SELECT CAST(extract(hour FROM @sold_at) AS INTEGER) AS hour_of_day, {SALES} AS sales, {BASKETS} AS baskets
        {{FROM}} {{WHERE}} GROUP BY 1 ORDER BY 1""",
        STAFF,
        weeks=0,
    ),
    "a year's weeks": Shape(
        f"""SELECT @week_start AS week_start, {SALES} AS sales, sum(@quantity) AS units {{FROM}} {{WHERE}}
        GROUP BY 1 ORDER BY 1""",
        weeks=52,
    ),
    "months by channel": Shape(
        f"""SELECT CAST(date_trunc('month', @sale_date) AS DATE) AS month_start, @channel AS channel, {SALES} AS sales
        {{FROM}} {{WHERE}} GROUP BY 1, 2 ORDER BY 1, 2""",
        weeks=26,
    ),
    "running total": Shape(
        f"""SELECT sale_date, sum(sales) OVER (ORDER BY sale_date) AS so_far,
        avg(CAST(sales AS DOUBLE PRECISION)) OVER (ORDER BY sale_date ROWS 6 PRECEDING) AS smoothed
        FROM (SELECT @sale_date AS sale_date, {SALES} AS sales {{FROM}} {{WHERE}} GROUP BY 1) AS days ORDER BY 1""",
        weeks=13,
    ),
    "roll-up against last year": Shape(
        f"""SELECT @department AS department, @category AS category, grouping(@department, @category) AS depth,
        {both_years("sum(", "@net_amount", "sales")} {{FROM}} {{WHERE}}
        GROUP BY ROLLUP (@department, @category) ORDER BY 3, 1 NULLS LAST, 2 NULLS LAST""",
        has_last_year=True,
    ),
    "margins": Shape(f"""SELECT @department AS department, {SALES} AS sales,
        CAST(sum(@net_amount - @cost_amount) AS DOUBLE PRECISION) / NULLIF({SALES}, 0) AS margin
        {{FROM}} {{WHERE}} GROUP BY 1 ORDER BY 2 DESC, 1 NULLS LAST"""),
    "top products": Shape(f"""SELECT @sku AS sku, @product_name AS product_name, {SALES} AS sales,
        sum(@quantity) AS units {{FROM}} {{WHERE}} GROUP BY 1, 2 ORDER BY 3 DESC, 1 NULLS LAST LIMIT 20"""),
    "top brands and the rest": Shape(f"""WITH ranked AS (
          SELECT @brand AS brand, {SALES} AS sales, row_number() OVER (ORDER BY {SALES} DESC, @brand NULLS LAST) AS n
          {{FROM}} {{WHERE}} GROUP BY @brand)
        SELECT CASE WHEN n <= 8 THEN coalesce(brand, 'Unbranded') ELSE 'Other' END AS label, sum(sales) AS sales
        FROM ranked GROUP BY 1 ORDER BY min(n)"""),
    "shares of categories": Shape(f"""SELECT @category AS category, {SALES} AS sales,
        {FLOAT_SALES} / NULLIF(sum({SALES}) OVER (), 0) AS part {{FROM}} {{WHERE}}
        GROUP BY 1 ORDER BY 2 DESC, 1 NULLS LAST LIMIT 25"""),
    "league of stores": Shape(
        f"""SELECT @store_name AS store_name, {both_years("sum(", "@net_amount", "sales")} {{FROM}} {{WHERE}}
        GROUP BY 1 ORDER BY 2 DESC NULLS LAST, 1 LIMIT 50""",
        MANY_STORES,
        has_last_year=True,
    ),
    "regions and formats": Shape(
        f"""SELECT @region AS region, @store_format AS store_format, {SALES} AS sales,
        count(DISTINCT @store_id) AS stores_selling {{FROM}} {{WHERE}} GROUP BY 1, 2 ORDER BY 1, 2""",
        MANY_STORES,
    ),
    "promotions": Shape(f"""SELECT @week_key AS week_key, sum(@discount_amount) AS given_away,
        CAST(sum(CASE WHEN @is_promo THEN @net_amount ELSE 0 END) AS DOUBLE PRECISION) / NULLIF({SALES}, 0) AS promoted
        {{FROM}} {{WHERE}} GROUP BY 1 ORDER BY 1"""),
    "prices": Shape("""SELECT @subcategory AS subcategory, min(@unit_price) AS lowest, max(@unit_price) AS highest,
        avg(@unit_price) AS mean, count(*) AS line_count {FROM} {WHERE}
        GROUP BY 1 HAVING count(*) >= 3 ORDER BY 5 DESC, 1 NULLS LAST LIMIT 30"""),
    "payments": Shape(
        f"""SELECT @payment_method AS payment_method, {BASKETS} AS baskets, sum(@net_amount + @tax_amount) AS taken
        {{FROM}} {{WHERE}} GROUP BY 1 ORDER BY 1""",
        STAFF,
    ),
    "weekdays": Shape(f"""SELECT @day_name AS day_name, {FLOAT_SALES} / count(DISTINCT @sale_date) AS a_day
        {{FROM}} {{WHERE}} GROUP BY 1 ORDER BY 1"""),
    "customers": Shape(f"""SELECT @loyalty_tier AS loyalty_tier, count(DISTINCT @customer_id) AS customers,
        {SALES} AS sales {{FROM}} {{WHERE}} GROUP BY 1 ORDER BY 1 NULLS LAST"""),
    "rate of returns": Shape(f"""SELECT sold.department, sold.sales, back.refunds,
          CAST(back.refunds AS DOUBLE PRECISION) / NULLIF(sold.sales, 0) AS rate
        FROM (SELECT @department AS department, {SALES} AS sales {{FROM}} {{WHERE}} GROUP BY 1) AS sold
        LEFT JOIN ({{RETURNS}}) AS back ON back.department = sold.department ORDER BY 1 NULLS LAST"""),
    "a filter's categories": Shape(
        "SELECT DISTINCT @category AS category {FROM} {WHERE} ORDER BY 1 NULLS LAST LIMIT 1000", weeks=13
    ),
    "a filter's promotions": Shape(
        "SELECT @promo_type AS promo_type {FROM} {WHERE} AND @promo_type IS NOT NULL GROUP BY 1 ORDER BY 1"
    ),
    "one receipt": Shape(
        """SELECT @line_no AS line_no, @receipt_no AS receipt_no, @sold_at AS sold_at, @store_name AS store_name,
        @product_name AS product_name, @barcode AS barcode, @quantity AS quantity, @unit_price AS unit_price,
        @discount_amount AS discount, @net_amount AS net, @payment_method AS payment_method, @coupon_code AS coupon
        {FROM} WHERE @basket_id = {basket} ORDER BY 1""",
        STAFF,
    ),
    "one customer": Shape(
        f"""SELECT @sale_date AS sale_date, @receipt_no AS receipt_no, @store_name AS store_name,
        count(*) AS line_count, {SALES} AS spent {{FROM}} WHERE @customer_id = {{customer}} AND {{THIS_YEAR}}
        GROUP BY 1, 2, 3 ORDER BY 1 DESC, 2 LIMIT 50""",
        STAFF,
        weeks=13,
    ),
}
RETURNS = "SELECT @department AS department, sum(@refund_amount) AS refunds {FROM} {WHERE} GROUP BY 1"

# How often each is opened, and its tiles.
PAGES = [
    (30, ["totals", "totals against last year", "days", "margins", "top products"]),
    (14, ["totals", "hours", "payments", "regions and formats"]),
    (12, ["a year's weeks", "months by channel", "running total", "weekdays"]),
    (16, ["roll-up against last year", "shares of categories", "top brands and the rest", "a filter's categories"]),
    (10, ["totals", "promotions", "prices", "a filter's promotions"]),
    (12, ["totals", "customers", "league of stores", "rate of returns"]),
    (4, ["one receipt"]),
    (2, ["one customer"]),
]

AUDIT = f"""SELECT @sale_date AS sale_date, count(*) AS line_count, {SALES} AS sales, max(@revision) AS revision
    {{FROM}} {{WHERE}} GROUP BY 1 ORDER BY 1"""
# Analysts fill these in with any fields and thresholds.
AD_HOC = [
    f"""SELECT {{key}} AS a, {{other_key}} AS b, {{measure}} AS m, count(*) AS n {{FROM}} {{WHERE}}
    AND @gross_amount > {{threshold}} GROUP BY 1, 2 ORDER BY {SALES} DESC, 1 NULLS LAST, 2 NULLS LAST LIMIT 200""",
    f"""SELECT least(visits, 20) AS visits, count(*) AS customers, sum(spent) AS spent
    FROM (SELECT @customer_id, {BASKETS} AS visits, {SALES} AS spent {{FROM}} {{WHERE}}
      AND @customer_id IS NOT NULL AND @net_amount > {{threshold}} GROUP BY 1) AS per_customer GROUP BY 1 ORDER BY 1""",
    f"""SELECT {{key}} AS a, {BASKETS} AS baskets {{FROM}} {{WHERE}} AND @net_amount > {{threshold}}
    AND @basket_id IN (SELECT @basket_id {{FROM}} {{WHERE}} AND @category = 'Category {{category}}')
    GROUP BY 1 ORDER BY 2 DESC, 1 NULLS LAST LIMIT 30""",
]
AD_HOC_KEYS = "region area department category brand country channel promo_type till_no week_key unit".split()  # noqa: SIM905
AD_HOC_MEASURES = [
    "sum(@quantity * @unit_cost)",
    "avg(@weight_kg)",
    "count(DISTINCT @customer_id)",
    "count(DISTINCT @product_id)",
    "sum(@points_earned) FILTER (WHERE @is_markdown)",
    "percentile_cont(0.5) WITHIN GROUP (ORDER BY CAST(@net_amount AS DOUBLE PRECISION))",
]
