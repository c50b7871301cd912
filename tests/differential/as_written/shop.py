"""A small star schema with everyday values, few enough that conditions meet them."""

import random

from tests.differential.column_types import quote

ZONES = ("UTC", "America/New_York", "Europe/Berlin", "Asia/Kolkata")
DAYS = (
    *("2023-12-31", "2024-01-01", "2024-01-31", "2024-02-29", "2024-03-01", "2024-03-09", "2024-03-10", "2024-03-11"),
    *("2024-03-31", "2024-06-30", "2024-10-27", "2024-11-03", "2024-12-30", "2025-01-05"),
)
TIMES = ("00:00:00", "04:30:00", "09:15:20.75", "12:00:00", "18:30:45", "23:59:59.6")
MOMENTS = tuple(f"{day} {time}" for day in DAYS for time in TIMES)
NAMES = ("Organic Milk 2L", "100% Juice", "100 Candles", "iced tea", " padded ", "", "Éclair", "a,b,c", "O'Neil's")
SKUS = ("AB_1", "AB-2", "ABX3", "CD_4", "cd_5", "Z9")
DOCUMENTS = ('{"a":{"b":3},"tags":["x","y"],"n":"5"}', '{"n":"7","tags":[]}', '{"a":{"b":null},"coupon":"A"}', "{}")

# For each column: its type, its kind in the grammar, and its values. Sums of the floats are exact in any order.
TABLES = {
    "sales": {
        "store_id": ("integer", "int", range(1, 8)),
        "product_id": ("integer", "int", range(1, 10)),
        "qty": ("integer", "int", (-3, 0, 1, 1, 2, 3, 5, 7, 12, 25, 140)),
        "age": ("smallint", "int", range(17, 80, 7)),
        "views": ("bigint", "int", (0, 1, 9, 250, 1999, 86400, 3_000_000_007)),
        "amount": ("numeric(12,2)", "money", (-4.27, 0, 0.05, 0.3, 1.15, 2.01, 8.03, 10.5, 20.25, 99.99, 12345.67)),
        "discount": ("numeric(5,2)", "money", (0, 0.1, 0.25, 0.5, 1.5, 2.5)),
        "rate": ("numeric(18,8)", "money", (0.00671234, 0.92, 1, 1.08345, 157.25)),
        "weight": ("double precision", "float", (-1.25, 0, 0.125, 0.5, 1, 2.5, 3.5, 7, 1024.75)),
        "score": ("real", "float", (0, 0.5, 1.5, 4.25, 5)),
        "note": ("text", "text", NAMES),
        "channel": ("varchar(10)", "text", ("web", "shop", "app", "Web")),
        "is_gift": ("boolean", "bool", ("true", "false")),
        "day": ("date", "date", DAYS),
        "ts": ("timestamp", "timestamp", MOMENTS),
        "tz": ("timestamptz", "instant", tuple(f"{moment}+00" for moment in MOMENTS)),
        "raw": ("text", "digits", ("12.3456", "7", "-0.5", "1000", "0.075")),
        "doc": ("json", "json", DOCUMENTS),
    },
    "stores": {
        "region": ("text", "text", ("north", "south", "North East")),
        "opened": ("date", "date", DAYS),
        "area": ("integer", "int", (80, 125, 300, 1100)),
    },
    "products": {
        "sku": ("text", "text", SKUS),
        "title": ("text", "text", NAMES),
        "price": ("numeric(18,4)", "money", (0.995, 2.5, 19.99, 25000)),
    },
    # Only traps.txt reads these two, and names their columns itself.
    "items": {
        "qty": ("integer", None, (0, 1, 2, 3, 7, 12)),
        "n": ("integer", None, (1, 2, 3)),
        "price": ("numeric(6,2)", None, (0, 0.49, 2.5, 7, -1.5)),
        "bare": ("numeric", None, ("0.0", "2.5", "2.504", "7", "7.00")),
        "weight": ("real", None, (0.49, 2.5, 2.504, 7, 40000)),
        "day": ("date", None, DAYS[2:7]),
        "seen": ("timestamp(0)", None, (*DAYS[2:7], "2024-03-01 09:30")),
        "code": ("char(3)", None, ("a", "ab", "abc", "")),
        "label": ("varchar(4)", None, ("a", "a ", "ab", "b")),
        "tiers": ("numeric(8,2)[]", None, ("{2.5}", "{}", "{7,NULL}", "{2.5,7}")),
        "tags": ("varchar(4)[]", None, ("{a}", "{}", '{"a ",ab}', "{b,NULL,a}")),
        "codes": ("char(3)[]", None, ("{a}", "{}", '{"a ",ab}', "{abc,NULL}")),
    },
    "kept": {
        '"Qty"': ("integer", None, (1, 4, 5, 9)),
        "n": ("integer", None, (1, 2, 6)),
        "item": ("integer", None, range(1, 9)),
    },
}
KEYS = {"sales": "id", "stores": "store_id", "products": "product_id", "items": "id", "kept": '"ID"'}
ROWS = {"sales": 60, "stores": 6, "products": 8, "items": 12, "kept": 5}
NULL_SHARE = 0.12


def setup(seed):
    """The statements that make the seed's tables in the current schema."""
    rng = random.Random(f"shop {seed}")
    for table, columns in TABLES.items():
        declared = ", ".join(f"{name} {type}" for name, (type, _, _) in columns.items())
        yield f"CREATE TABLE {table} ({KEYS[table]} integer, {declared})"
        rows = []
        for key in range(1, ROWS[table] + 1):
            cells = (quote(str(rng.choice(values))) for _, _, values in columns.values())
            rows.append(f"({key}, {', '.join('NULL' if rng.random() < NULL_SHARE else cell for cell in cells)})")
        for half in (rows[::2], rows[1::2]):
            yield f"INSERT INTO {table} VALUES {', '.join(half)}"
