"""Who opens which page, for what period and with which filters."""

import itertools
import random
from collections.abc import Iterator
from dataclasses import dataclass
from datetime import date, timedelta

from bench.harness.portal.traffic import Query
from bench.marketplace import data
from bench.marketplace.data import TODAY, Marketplace
from bench.marketplace.shapes import TOOLS, Page

USERS = 9000
# By scope: its share of the users, its condition, and how many such there are.
SCOPES = {
    "seller": (55, "@seller_id = {}", data.SELLERS),
    "brand": (20, "@brand_name = 'Brand {}'", data.BRANDS),
    "warehouse": (10, "@warehouse_code = 'FC{}'", data.WAREHOUSES),
    "country": (7, "@country_name = 'Country {}'", data.COUNTRIES),
    "vertical": (5, "@vertical = 'Vertical {}'", data.VERTICALS),
    "company": (3, "1 = 1", 1),
}
# With how often each is opened. Ad hoc queries come to 1% of all.
PAGES = {
    ("headline", "against the period before", "daily trend", "top listings", "today by hour"): 36,
    ("monthly trend", "year on year", "country share"): 12,
    ("filter list", "category tree", "brand movers", "leaders by region", "top listings"): 14,
    ("filter list", "weekly buyers", "traffic mix", "coupons"): 12,
    ("on time", "return reasons", "seller scorecard", "latest items"): 14,
    ("one order", "one buyer"): 8,
    ("ad hoc",): 4,
}
FILTERS = {
    "device": data.DEVICES,
    "traffic_source": data.SOURCES,
    "payment_method": data.PAYMENTS,
    "shipping_speed": data.SPEEDS,
}
LISTED = ["family_name", "country_name", "carrier", "brand_name"]
GROUPS = [*FILTERS, *LISTED, "tier", "account_manager", "weekday_no", "quarter_name", "item_condition", "rating"]
MEASURES = ["SUM(@gmv + @shipping_fee)", "COUNT(DISTINCT @buyer_id)", "MAX(@weight_grams)", "SUM(@refund)"]


def period(rng: random.Random) -> tuple[date, date]:
    """Six times in ten it is one of the date picker's presets."""
    if rng.random() < 0.6:
        month_end, yesterday = TODAY - timedelta(TODAY.day), TODAY - timedelta(1)
        rolling = [(TODAY - timedelta(days - 1), TODAY) for days in (7, 7, 14, 30, 30, 90)]
        to_date = [(TODAY.replace(day=1), TODAY), (TODAY.replace(month=1, day=1), TODAY)]
        return rng.choice([*rolling, *to_date, (yesterday, yesterday), (month_end.replace(day=1), month_end)])
    last = TODAY - timedelta(int(240 * rng.random() ** 2))
    return last - timedelta(int(100 * rng.random() ** 2)), last


def filters(rng: random.Random) -> Iterator[str]:
    for column, values in FILTERS.items():
        if rng.random() < 0.15:
            yield f"@{column} IN ({', '.join(map(repr, rng.sample(values, rng.randint(1, 2))))})"


@dataclass(frozen=True)
class Portal:
    market: Marketplace
    seed: int

    def _users(self) -> Iterator[tuple[str, str, str]]:
        rng = random.Random(self.seed)
        for scope in rng.choices(list(SCOPES), [share for share, _, _ in SCOPES.values()], k=USERS):
            _, condition, count = SCOPES[scope]
            yield scope, condition.format(1 + int(count * rng.random() ** 2)), rng.choice(TOOLS)

    def pages(self, seed: str) -> Iterator[list[Query]]:
        rng, users = random.Random(seed), list(self._users())
        activity = list(itertools.accumulate((rank + 20) ** -0.9 for rank in range(USERS)))
        while True:
            [(scope, condition, tool)] = rng.choices(users, cum_weights=activity)
            [shapes] = rng.choices(list(PAGES), list(PAGES.values()))
            values = {
                "scope": " AND ".join([condition, *filters(rng)]),
                "listed": f"@{rng.choice(LISTED)}",
                "order": str(int((self.market.orders - 1) * (1 - rng.random() ** 4))),
                "buyer": str(1 + int(self.market.buyers * rng.random() ** 2)),
                "groups": ", ".join(f"@{column}" for column in rng.sample(GROUPS, 2)),
                "measure": rng.choice(MEASURES),
                "price": f"{rng.uniform(3, 200):.2f}",
            }
            page = Page(tool, *period(rng), values)
            scope = {"ad hoc": "analyst", "one order": "support"}.get(shapes[0], scope)
            yield [Query(shape, scope, page.sql(shape)) for shape in shapes]
