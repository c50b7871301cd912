"""Who opens which page of which tool, for how many days and with which filters."""

import itertools
import random
import re
from collections.abc import Iterator
from dataclasses import dataclass, replace
from datetime import datetime, timedelta
from functools import cache
from typing import NamedTuple
from zoneinfo import ZoneInfo

from bench.harness.portal.traffic import Query
from bench.tools import shapes
from bench.tools.data import BRANDS, CITIES, CUISINES, MARKETS, PLATFORMS, Firm
from bench.tools.emitters import View, emit

USERS = 11_000
# Each scope has its share of the users, and the tools that those use, with how often.
SCOPES = {
    "restaurant": (55, {"Cube": 70, "Looker": 15, "Metabase": 15}),
    "brand": (22, {"Looker": 45, "Cube": 20, "Power BI": 20, "Superset": 10, "dbt": 5}),
    "city": (15, {"Metabase": 45, "Superset": 45, "dbt": 10}),
    "country": (5, {"Power BI": 40, "Looker": 20, "Superset": 20, "dbt": 20}),
    "firm": (3, {"Power BI": 35, "Metabase": 25, "dbt": 25, "Looker": 15}),
}
# Each tool's pages, with how often they are opened.
PAGES: dict[str, dict[tuple[str, ...], int]] = {
    "Looker": {
        ("sales in euros", "local days", "best-sellers", "pivot of weeks"): 65,
        ("sales in euros", "commission by plan", "symmetric sums"): 25,
        ("suggestions",): 10,
    },
    "Metabase": {
        ("days by fulfilment", "month on month", "running total"): 40,
        ("the last hours", "percentiles", "histogram"): 42,
        ("see these orders",): 12,
        ("one order",): 6,
    },
    "Superset": {
        ("a filter's values", "big numbers", "top series", "heat map of local hours"): 70,
        ("a filter's values", "big numbers", "ratings by lateness"): 30,
    },
    "Cube": {
        ("totals", "days in a zone", "top dishes", "latest orders"): 68,
        ("totals", "rolling week", "customers by channel"): 24,
        ("top dishes", "multiplied measures"): 8,
    },
    "Power BI": {("slicer", "cards", "matrix", "date table"): 70, ("cards", "tiers"): 30},
    "dbt": {
        ("against a week ago", "ratio of two facts"): 55,
        ("weekly active customers", "dishes by the plan then"): 45,
    },
}
WINDOWS = {1: 12, 7: 36, 14: 10, 30: 28, 90: 11, 365: 3}
AD_HOC_SHARE = 0.033  # Of the pages, which makes 1% of the queries.
# So many pages are filtered by platform. That filter is wired only to the tiles that read nothing but orders.
PLATFORM_SHARE = 0.15


class User(NamedTuple):
    scope: str
    conditions: tuple[str, ...]
    zone: str
    tool: str


def weighted[T](rng: random.Random, weights: dict[T, int]) -> T:
    return rng.choices(list(weights), list(weights.values()))[0]


def skewed(rng: random.Random, count: int) -> int:
    return int(count * rng.random() ** 2)


@cache
def is_ordered(template: str) -> bool:
    outermost, count = template, 1
    while count:
        outermost, count = re.subn(r"\([^()]*\)", "", outermost)
    return "order by" in outermost.lower()


@dataclass(frozen=True)
class Portal:
    """`now` is the firm's time at the start of the run, and the real clock is `clock_shift_s` ahead of it."""

    firm: Firm
    seed: int
    now: datetime
    clock_shift_s: int

    def _user(self, rng: random.Random) -> User:
        scope = weighted(rng, {scope: share for scope, (share, _) in SCOPES.items()})
        city = skewed(rng, CITIES)
        country, zone, _, _ = MARKETS[city % len(MARKETS)]
        conditions = {
            "restaurant": (f"@restaurant_id = '{self.firm.key('restaurant', skewed(rng, self.firm.restaurants))}'",),
            "brand": (f"@brand_name = 'Brand {skewed(rng, BRANDS)}'",),
            "city": (rng.choice([f"@city_name = 'City {city}'", f"@city_id IN ('{country.lower()}-city-{city}')"]),),
            "country": (f"@country_code = '{country}'",),
        }
        return User(scope, conditions.get(scope, ()), zone, weighted(rng, SCOPES[scope][1]))

    def _view(self, rng: random.Random, user: User) -> View:
        days = weighted(rng, WINDOWS) if rng.random() < 0.85 else rng.randint(2, 60)
        return View(
            user.zone, self.now.astimezone(ZoneInfo(user.zone)).date(), days, user.conditions, self.clock_shift_s
        )

    def _values(self, rng: random.Random, view: View) -> dict[str, object]:
        days = (view.first + timedelta(number) for number in range(view.days))
        key, other_key = rng.sample(shapes.AD_HOC_KEYS, 2)
        return {
            "zone": view.zone,
            "now": view.clock(),
            "first": view.first,
            "today": view.today,
            "day": view.today - timedelta(skewed(rng, view.days)),
            "series": ", ".join(f"('{day}T00:00:00.000', '{day}T23:59:59.999')" for day in days),
            "order": self.firm.key("order", int((self.firm.orders - 1) * (1 - rng.random() ** 6))),
            "digit": rng.randint(1, 9),
            "cuisine": rng.choice(CUISINES),
            "key": key,
            "other_key": other_key,
            "measure": rng.choice(shapes.AD_HOC_MEASURES),
            "threshold": f"{rng.uniform(3, 25):.2f}",
        }

    def _page(self, rng: random.Random, user: User) -> Iterator[Query]:
        view = self._view(rng, user)
        values, platforms = self._values(rng, view), sorted(rng.sample(PLATFORMS, rng.randint(1, 2)))
        filtered = replace(view, conditions=(*view.conditions, f"@platform IN ({', '.join(map(repr, platforms))})"))
        is_filtered = rng.random() < PLATFORM_SHARE
        for name in weighted(rng, PAGES[user.tool]):
            template = shapes.SHAPES[user.tool][name]
            reads_only_orders = set(re.findall(r"<<(\w+)", template)) == {"orders"}
            sql = emit(user.tool, template.format_map(values), filtered if is_filtered and reads_only_orders else view)
            yield Query(f"{user.tool}: {name}", user.scope, sql, is_ordered(template))

    def pages(self, seed: str) -> Iterator[list[Query]]:
        rng = random.Random(self.seed)
        users = [self._user(rng) for _ in range(USERS)]
        activity = list(itertools.accumulate((rank + 20) ** -0.9 for rank in range(USERS)))
        rng.seed(seed)
        while True:
            if rng.random() < AD_HOC_SHARE:
                view = self._view(rng, User("firm", (), "UTC", "Metabase"))
                template = rng.choices(shapes.AD_HOC, [6, 2, 2])[0].format_map(self._values(rng, view))
                yield [Query("ad hoc", "analyst", emit("Metabase", template, view))]
            else:
                yield list(self._page(rng, rng.choices(users, cum_weights=activity)[0]))
