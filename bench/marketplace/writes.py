"""New orders, corrections to recent days, and changes of dimensions."""

import random
from datetime import timedelta
from pathlib import Path

import duckdb

from bench.harness.portal.writes import Write
from bench.marketplace.data import CATEGORIES, SELLERS, TIERS, TODAY, WAREHOUSES, Marketplace

LOAD_EVERY_S, CORRECT_EVERY_S, CHANGE_DIMENSION_EVERY_S = 2, 20, 30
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


def plan_writes(market: Marketplace, seconds: float, seed: int, folder: Path) -> list[Write]:
    def every(gap: int) -> list[tuple[int, float]]:
        return [(number, number * gap) for number in range(max(int(seconds / gap), 1))]

    rng = random.Random(seed)
    writes = [Write("correction", due + 1, correction(rng, n)) for n, due in every(CORRECT_EVERY_S)]
    writes += [
        Write("dimension", due + 3, dimension_change(market, rng, n)) for n, due in every(CHANGE_DIMENSION_EVERY_S)
    ]
    with duckdb.connect() as db:
        for number, due in every(LOAD_EVERY_S):
            first, file = market.rows + number * ROWS_A_LOAD, folder / f"load-{number}.csv"
            db.sql(market.items(first, first + ROWS_A_LOAD)).write_csv(str(file))
            writes.append(Write("load", due, rows=file))
    return writes
