"""New orders, corrections to recent days, and changes of dimensions."""

import random
from datetime import timedelta
from pathlib import Path

import duckdb

from bench.harness.portal.writes import Write
from bench.marketplace.data import CATEGORIES, SELLERS, TIERS, TODAY, WAREHOUSES, Marketplace

WRITE_PERIODS_S = {"load": 2.0, "correction": 20, "dimension": 30}
ROWS_A_LOAD = 500
# No write touches an order older than this.
OPEN_DAYS = 30


def correction(rng: random.Random, number: int) -> str:
    """A warehouse books its returns, a carrier restates its deliveries, or a seller's fake orders are removed."""
    day = f"order_date = DATE '{TODAY - timedelta(rng.randint(1, OPEN_DAYS))}'"
    return [
        f"""UPDATE order_items SET status = 'returned', return_reason = 'damaged', refund = gmv
        WHERE {day} AND warehouse_id = {rng.randint(1, WAREHOUSES)} AND status = 'fulfilled' AND item_id % 5 = 0""",
        f"""UPDATE order_items SET delivery_days = delivery_days + 1
        WHERE {day} AND carrier = 'Carrier {rng.randint(1, 14)}' AND shipping_speed = 'locker'""",
        f"DELETE FROM order_items WHERE {day} AND seller_id = {rng.randint(1, 50)} AND payment_method = 'card'",
    ][number % 3]


def dimension_change(market: Marketplace, rng: random.Random, number: int) -> str:
    if number % 2:
        return f"UPDATE sellers SET tier = '{rng.choice(TIERS)}' WHERE seller_id = {rng.randint(1, SELLERS)}"
    listing = rng.randint(1, market.listings)
    return f"UPDATE listings SET category_id = {rng.randint(1, CATEGORIES)} WHERE listing_id = {listing}"


def make_write(market: Marketplace, kind: str, number: int, rng: random.Random, folder: Path) -> Write:
    if kind == "correction":
        return Write(kind, correction(rng, number))
    if kind == "dimension":
        return Write(kind, dimension_change(market, rng, number))
    first, file = market.rows + number * ROWS_A_LOAD, folder / f"load-{number}.csv"
    with duckdb.connect(config={"threads": 1}) as db:
        db.sql(market.items(first, first + ROWS_A_LOAD)).write_csv(str(file))
    return Write(kind, rows={"order_items": file})
