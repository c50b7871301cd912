"""New orders, corrections that name only keys, changes of dimensions, and a dbt model that is built anew."""

import hashlib
import random
from datetime import datetime, timedelta
from pathlib import Path

from bench.harness.portal.writes import Write
from bench.tools import data
from bench.tools.data import LOAD_EVERY_S, LOADED_UNTIL, ORDERS_A_LOAD, Firm, moment

WRITE_PERIODS_S = {"load": LOAD_EVERY_S, "correction": 20, "dimension": 30, "rebuild": 120.0}
# No write changes an order that was placed before this.
OPEN_FROM = LOADED_UNTIL - timedelta(30)
KEYS_A_CORRECTION = 25


def time_after(writes: list[Write]) -> datetime:
    """The firm's clock moves on with the loads."""
    return LOADED_UNTIL + timedelta(seconds=LOAD_EVERY_S * sum(write.kind == "load" for write in writes))


def correction(firm: Firm, rng: random.Random, number: int) -> str:
    """Support cancels orders, the couriers' system restates deliveries, or fraudulent orders are removed."""
    span = firm.orders - firm.first_order_of_last(29)
    orders = sorted({firm.orders - 1 - int(span * rng.random() ** 3) for _ in range(KEYS_A_CORRECTION)})
    keys = ", ".join(f"'{firm.key('order', order)}'" for order in orders)
    restated = ", ".join(
        f"('dlv_{hashlib.md5(f'delivery{order}'.encode()).hexdigest()[:16]}', {rng.randint(15, 90)})"
        for order in orders
    )
    return [
        f"UPDATE orders SET status = 'cancelled', rating = NULL WHERE order_id IN ({keys})",
        f"""MERGE INTO deliveries AS d USING (VALUES {restated}) AS fixes (delivery_id, minutes)
        ON d.delivery_id = fixes.delivery_id WHEN MATCHED THEN UPDATE SET delivery_minutes = fixes.minutes""",
        f"DELETE FROM order_lines WHERE order_id IN ({keys}); DELETE FROM orders WHERE order_id IN ({keys})",
    ][number % 3]


def dimension_change(firm: Firm, rng: random.Random, number: int) -> str:
    """A restaurant joins another brand, a best-seller changes its category, a large brand is sold, or a restaurant
    gets a new plan, which closes its last one."""
    restaurant, brand = firm.key("restaurant", rng.randrange(firm.restaurants)), rng.randrange(5)
    since = moment(LOADED_UNTIL + timedelta(seconds=number * WRITE_PERIODS_S["dimension"]))
    return [
        f"UPDATE restaurants SET brand_id = 'BR-{rng.randrange(data.BRANDS):04}' WHERE restaurant_id = '{restaurant}'",
        f"UPDATE menu_items SET category = '{rng.choice(data.CATEGORIES)}' WHERE sku = 'B{brand:04}-00'",
        f"""UPDATE brands SET parent_group = 'Group {rng.randrange(40)}', cuisine = '{rng.choice(data.CUISINES)}'
        WHERE brand_id = 'BR-{brand:04}'""",
        f"""UPDATE restaurant_plans SET valid_to = {since} WHERE restaurant_id = '{restaurant}' AND valid_to IS NULL;
        INSERT INTO restaurant_plans VALUES ('{restaurant}', '{rng.choice(data.PLANS)}', 0.2, {since}, NULL)""",
    ][number % 4]


def rebuild(number: int) -> str:
    """It reads only orders that no write changes, so its rows do not depend on the version at which it began."""
    return f"""CREATE TABLE restaurant_tiers__dbt_tmp AS (
          {data.tiers_query("orders", OPEN_FROM - timedelta(1 + number % 7))});
        ALTER TABLE restaurant_tiers RENAME TO restaurant_tiers__dbt_backup;
        ALTER TABLE restaurant_tiers__dbt_tmp RENAME TO restaurant_tiers;
        DROP TABLE IF EXISTS restaurant_tiers__dbt_backup CASCADE"""


def make_write(firm: Firm, kind: str, number: int, rng: random.Random, folder: Path) -> Write:
    if kind == "correction":
        return Write(kind, correction(firm, rng, number))
    if kind == "dimension":
        return Write(kind, dimension_change(firm, rng, number))
    if kind == "rebuild":
        return Write(kind, rebuild(number))
    first, files = firm.orders + number * ORDERS_A_LOAD, {}
    with data.connect(threads=1) as db:
        for table, query in firm.facts(first, first + ORDERS_A_LOAD).items():
            files[table] = folder / f"{table}-{number}.csv"
            db.sql(query).write_csv(str(files[table]))
    return Write(kind, rows=files)
