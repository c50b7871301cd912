"""A small shop, and random statements of the shapes that short cuts look for. Each has exactly one right answer.

Its labels are numbered, its customers are UUIDs, and most columns have no NULL, since one NULL hides what the optimiser
would otherwise prove of a column.
"""

from dataclasses import dataclass, field

LABEL = "'Row ' || ({0}) % 9 || ' Shelf ' || ({0}) / 9 % 9"
SALES = f"""SELECT i::bigint AS id, i / 3 AS order_id, date '2026-01-01' + i / 102 AS day,
    timestamp '2026-01-01' + i / 102 * interval '1 day' + i % 24 * interval '1 hour' AS sold_at,
    i / 3 % 12 AS store_id, i * i % 97 + i % 4 AS product_id, md5((i * 7919 % 601)::text)::uuid AS customer_id,
    {LABEL.format("i * 31")} AS shelf, 1 + i % 7 AS quantity, (i * 37 % 1000 / 10.0)::numeric(9, 2) AS amount,
    0 AS tax, nullif(i % 5, 0) AS coupon, ARRAY[i % 3, i % 11] AS tags FROM generate_series({{}}, {{}}) g(i)"""
CUSTOMERS = "SELECT md5(i::text)::uuid AS customer_id, i % 40 AS city FROM generate_series({}, {}) g(i)"
SETUP = [
    f"CREATE TABLE sales AS {SALES.format(1, 0)}",
    "ALTER TABLE sales SET (auto_compact = false, file_rows = 900)",
    f"INSERT INTO sales {SALES.format(0, 5399)}",
    f"INSERT INTO sales {SALES.format(5400, 5999)}",
    "SET masks = always; DELETE FROM sales WHERE id % 7 = 0 AND id > 4000; RESET masks",
    f"CREATE TABLE customers AS {CUSTOMERS.format(0, 549)}",
    "ALTER TABLE customers SET (auto_compact = false)",
    f"INSERT INTO customers {CUSTOMERS.format(550, 589)}",
    """CREATE TABLE orders AS SELECT i AS order_id, i % 12 AS store_id, date '2026-01-01' + i / 34 AS day,
        'Till ' || i % 5 AS till FROM generate_series(0, 1949) g(i)""",
    f"""CREATE TABLE products AS SELECT i AS product_id, i * 10 AS price, i % 14 AS brand_id, {LABEL.format("i")} AS bay
        FROM generate_series(0, 94) g(i)""",
    "CREATE TABLE brands AS SELECT i AS brand_id, 'Brand ' || i % 10 AS brand FROM generate_series(0, 12) g(i)",
    "CREATE TABLE stores AS SELECT i AS store_id, 'Region ' || i % 4 AS region FROM generate_series(1, 13) g(i)",
    """CREATE TABLE promotions AS SELECT 'Week ' || i AS promotion, date '2026-01-03' + 9 * i AS first_day,
        date '2026-01-06' + 10 * i + i % 2 * 5 AS last_day FROM generate_series(0, 5) g(i)""",
    """CREATE TABLE tiers AS SELECT 'Tier ' || i AS tier, i * 200 AS low, i * 230 + 70 AS high
        FROM generate_series(0, 4) g(i)""",
    """CREATE TABLE costs AS SELECT i / 2 AS product_id, date '2026-01-05' + i % 2 * 20 AS since,
        CASE WHEN i % 2 = 0 THEN date '2026-01-25' END AS until, i % 9 AS cost FROM generate_series(0, 179) g(i)""",
    "CREATE TABLE visits (day date, store_id int, customer_id int, minutes int)",
    "ALTER TABLE visits SET (cluster_by = 'period(day), store_id, day')",
    """INSERT INTO visits SELECT date '2026-01-01' + i % 50, i % 12, i % 701, i % 13
        FROM generate_series(1, 30000) g(i)""",
    """CREATE SUMMARY daily_visits AS SELECT count(*), sum(minutes), distinct_set(customer_id) FROM visits
        GROUP BY day, store_id""",
    "OPTIMIZE visits",
]


@dataclass
class Source:
    """A table in FROM. In all texts, `#` stands for a random digit."""

    text: str
    keys: list[str]
    conditions: list[str]
    further: list["Source"] = field(default_factory=list)  # These may be joined once it is.


TIERS = Source("tiers t ON p.price BETWEEN t.low AND t.high", ["t.tier"], ["t.tier <> 'Tier #'"])
BRANDS = Source("brands b ON b.brand_id = p.brand_id", ["b.brand"], ["b.brand > 'Brand #'"])
PRODUCTS = Source(
    "products p ON p.product_id = s.product_id",
    ["p.bay", "p.brand_id"],
    ["p.price > #0", "p.bay LIKE 'Row #%'"],
    [TIERS, BRANDS],
)
PROMOTIONS = Source("promotions m ON s.day BETWEEN m.first_day AND m.last_day", ["m.promotion"], [])
JOINS = [
    PRODUCTS,
    PRODUCTS,
    PROMOTIONS,
    PROMOTIONS,
    Source("tiers q ON s.product_id * 10 >= q.low AND s.product_id * 10 < q.high", ["q.tier"], []),
    Source("stores r ON r.store_id = s.store_id", ["r.region"], ["r.region <> 'Region #'"]),
    Source("customers c ON c.customer_id = s.customer_id", ["c.city"], ["c.city < #"]),
    Source("orders o ON o.order_id = s.order_id", ["o.till", "o.day"], ["o.store_id = #", "o.day > '2026-01-2#'"]),
    Source(
        "costs k ON k.product_id = s.product_id AND s.day >= k.since AND (s.day < k.until OR k.until IS NULL)",
        ["k.cost"],
        [],
    ),
]
KEYS = ["s.store_id", "s.day", "s.shelf", "s.product_id", "s.order_id", "s.customer_id", "s.coupon", "s.quantity % 3"]
CONDITIONS = [
    "s.quantity > # / 2",
    "s.product_id = #",
    "s.product_id < #0",
    "s.store_id IN (#, #, 11)",
    "s.day >= '2026-01-1#'",
    "s.shelf <> 'Row # Shelf #'",
    "s.day > (SELECT max(first_day) - 1# FROM promotions)",
    "s.day > (SELECT date '2026-01-01' + #)",
    "s.sold_at + interval '# days' > '2026-02-01'",
    "date_trunc('week', s.day) > timestamptz '2026-01-1# 10:00+00'",
    "s.amount > (SELECT min(x.amount) FROM sales x WHERE x.order_id = s.order_id AND x.id <> s.id)",
    "EXISTS (SELECT 1 FROM sales x WHERE x.order_id = s.order_id AND x.quantity > s.quantity)",
]
SUMS = ["count(*)", "sum(s.quantity)", "sum(s.amount)"]
AGGREGATES = [
    *SUMS,
    "min(s.shelf)",
    "max(s.sold_at)",
    "count(s.coupon)",
    "count(DISTINCT s.customer_id)",
    "count(DISTINCT s.customer_id)",
    "count(DISTINCT s.customer_id) FILTER (WHERE s.quantity > #)",
    "count(DISTINCT s.product_id)",
    "count(DISTINCT s.shelf)",
    "sum(DISTINCT s.quantity)",
    "percentile_disc(0.5) WITHIN GROUP (ORDER BY s.quantity)",
    "mode() WITHIN GROUP (ORDER BY s.tax)",
]
# These are the shapes of short cuts that are too narrow for a random join to meet.
FIXED = [
    "SELECT count(*), max(id) FROM sales WHERE id > #00",
    "SELECT tag, sum(quantity) FROM sales s CROSS JOIN LATERAL unnest(s.tags) u(tag) WHERE store_id > # GROUP BY 1",
    """WITH large AS (SELECT * FROM sales WHERE quantity > # / 2)
       SELECT store_id, count(*) FROM large GROUP BY 1 UNION ALL SELECT coupon, sum(quantity) FROM large GROUP BY 1""",
    """SELECT region, sum(amount), count(DISTINCT customer_id) FROM stores r
       LEFT JOIN sales s ON s.store_id = r.store_id AND s.quantity > # GROUP BY 1""",
    """SELECT till, count(*), sum(amount) FROM orders o LEFT JOIN sales s ON s.order_id = o.order_id
       LEFT JOIN stores r ON r.store_id = o.store_id WHERE region <> 'Region #' GROUP BY 1""",
    "SELECT id, shelf FROM sales AT (VERSION => {version}) EXCEPT ALL SELECT id, shelf FROM sales",
    "SELECT day, sum(minutes), count(DISTINCT customer_id) FROM visits WHERE store_id = # GROUP BY 1",
    "SELECT count(DISTINCT customer_id) FROM visits JOIN promotions ON day BETWEEN first_day AND last_day",
    "SELECT day, max(minutes) FROM visits WHERE store_id = # GROUP BY 1",
    "SELECT id / 3, order_id, sum(amount) FROM sales GROUP BY 1, 2 HAVING sum(amount) > 1#0",
    """SELECT tier, sum(amount) FROM sales s LEFT JOIN products p ON p.product_id = s.product_id
       JOIN tiers t ON p.price BETWEEN t.low AND t.high WHERE quantity <> # GROUP BY 1""",
    """SELECT o.day, sum(amount) FROM sales s LEFT JOIN orders o ON o.order_id = s.order_id
       LEFT JOIN promotions m ON s.day BETWEEN m.first_day AND m.last_day WHERE s.quantity > # / 4 GROUP BY 1""",
]


def random_joins(rng, choices, most):
    """Gives their text, and the sources."""
    text, joined, choices = "", [], list(choices)
    for _ in range(rng.randint(0, most)):
        if not choices:
            break
        source = rng.choice(choices)
        choices = [other for other in choices if other is not source] + source.further
        text += f" {rng.choice(['JOIN', 'JOIN', 'LEFT JOIN'])} {source.text}"
        joined.append(source)
    return text, joined


def random_subquery_test(rng):
    joins, joined = random_joins(rng, PRODUCTS.further, 2)
    conditions = [*PRODUCTS.conditions, *(condition for source in joined for condition in source.conditions)]
    rows = f"FROM products p{joins} WHERE {rng.choice(['true', rng.choice(conditions)])}"
    return rng.choice(["", "NOT "]) + rng.choice(
        [f"s.product_id IN (SELECT p.product_id {rows})", f"EXISTS (SELECT 1 {rows} AND p.product_id = s.product_id)"]
    )


def random_where(rng, joined):
    conditions = CONDITIONS + [condition for source in joined for condition in source.conditions * 4]
    chosen = rng.sample(conditions, rng.choice([0, 0, 1, 1, 2]))
    if rng.random() < 0.2:
        chosen.append(random_subquery_test(rng))
    return f" WHERE {' AND '.join(chosen)}" if chosen else ""


def random_aggregate(rng, rows, keys):
    groups = list(dict.fromkeys(rng.sample(keys, rng.choice([0, 0, 1, 1, 2]))))
    calls = rng.sample(AGGREGATES, rng.randint(1, 3))
    if not groups:
        return f"SELECT {', '.join(calls)} {rows}"
    listed = ", ".join(groups)
    rank = rng.choice(SUMS)
    query = f"SELECT {listed}, {', '.join(calls)}"
    return rng.choice(
        [
            f"{query} {rows} GROUP BY {listed}",
            f"{query} {rows} GROUP BY {listed} HAVING {rank} > #",
            f"{query} {rows} GROUP BY {rng.choice(['ROLLUP', 'CUBE'])} ({listed})",
            f"{query}, {rank} {rows} GROUP BY {listed} ORDER BY {rank} DESC, {listed} LIMIT 1#",
            f"{query}, rank() OVER (ORDER BY {rank}) {rows} GROUP BY {listed}",
        ]
    )


def random_query(rng):
    joins, joined = random_joins(rng, JOINS, 3)
    rows = f"FROM sales s{joins}{random_where(rng, joined)}"
    keys = KEYS + [key for source in joined for key in source.keys * 4]
    if rng.random() < 0.75:
        return random_aggregate(rng, rows, keys)
    key = rng.choice(keys)
    return rng.choice(
        [
            f"SELECT DISTINCT {key}, s.quantity {rows}",
            f"SELECT s.id, {key} {rows} ORDER BY s.amount DESC, 1, 2 LIMIT #0",
            f"SELECT s.id, {key} {rows} ORDER BY 2, 1",
            f"SELECT s.id, sum(s.quantity) OVER (PARTITION BY {key} ORDER BY s.id) {rows}",
        ]
    )


def random_change(rng):
    """The last of its statements shows what the first has done."""
    where = f"WHERE {random_subquery_test(rng) if rng.random() < 0.7 else rng.choice(CONDITIONS)}"
    change = rng.choice(
        [
            f"DELETE FROM sales s {where}",
            f"UPDATE sales s SET quantity = quantity + 10 {where}",
            f"INSERT INTO sales SELECT * FROM sales s {where}",
        ]
    )
    return [change, "SELECT count(*), sum(id * quantity) FROM sales"]


def random_statements(rng, number, version):
    """Every tenth number is a write, and the fixed shapes take turns. `version` is one before the shop's DELETE."""
    if number % 10 == 0:
        statements = random_change(rng)
    elif number % 10 == 1:
        statements = [FIXED[number // 10 % len(FIXED)].format(version=version)]
    else:
        statements = [random_query(rng)]
    return ["".join(str(rng.randrange(10)) if part == "#" else part for part in text) for text in statements]
