"""Who opens which page, with which window and filters."""

import itertools
import random
from collections.abc import Iterator
from dataclasses import dataclass
from datetime import timedelta

from bench.harness.portal.traffic import Query
from bench.retail import shapes
from bench.retail.data import CATEGORIES, CHANNELS, DEPARTMENTS, TODAY, Retailer
from bench.retail.styles import STYLES, Window, write

USERS = 12_000
SCOPE_SHARES = {"store": 50, "supplier": 34, "area": 11, "chain": 5}
# Of the pages, which have about four tiles.
AD_HOC_SHARE = 0.036
AUDIT_SHARE = 0.008
LONG_WINDOW_SHARE = 0.5


@dataclass(frozen=True)
class User:
    scope: str
    filters: tuple[str, ...]
    style: str


def skewed(rng: random.Random, count: int) -> int:
    return 1 + int(count * rng.random() ** 1.5)


def weeks_until(window: Window, weeks: int) -> Window:
    return Window(window.last - timedelta(weeks=max(weeks - 1, 0)), window.last, by_weeks=weeks > 0)


class Portal:
    """`first_version` is the one that audits read."""

    def __init__(self, retailer: Retailer, first_version: int, seed: int) -> None:
        self._retailer = retailer
        self._first_version = first_version
        self._rng = random.Random(seed)
        self._users = [self._new_user() for _ in range(USERS)]
        self._activity = list(itertools.accumulate((rank + 20) ** -0.9 for rank in range(USERS)))

    def pages(self, seed: str) -> Iterator[list[Query]]:
        self._rng.seed(seed)
        while True:
            [user] = self._rng.choices(self._users, cum_weights=self._activity)
            kind = self._rng.random()
            if kind < AD_HOC_SHARE:
                yield [self._ad_hoc()]
            elif kind < AD_HOC_SHARE + AUDIT_SHARE:
                facts = f"sales AS s AT (VERSION => {self._first_version})"
                sql = write(shapes.AUDIT, "outer joins", self._recent_window(), [*user.filters], facts=facts)
                yield [Query("audit", user.scope, sql)]
            elif page := self._page(user):
                yield page

    def _new_user(self) -> User:
        rng, retailer = self._rng, self._retailer
        [scope] = rng.choices(list(SCOPE_SHARES), list(SCOPE_SHARES.values()))
        store, supplier = skewed(rng, retailer.stores), skewed(rng, retailer.suppliers)
        filters = {
            "store": (rng.choice([f"@store_id = {store}", f"@store_name = 'Store {store}'"]),),
            "supplier": (rng.choice([f"@supplier_id = {supplier}", f"@supplier_name = 'Supplier {supplier}'"]),),
            "area": (f"@area = 'Area {rng.randint(1, retailer.areas)}'",),
        }
        return User(scope, filters.get(scope, ()), rng.choice(STYLES))

    def _window(self) -> Window:
        """Many look at the year so far, or at the last half year or year."""
        if self._rng.random() < LONG_WINDOW_SHARE:
            last = TODAY - timedelta(weeks=self._rng.randrange(4))
            return weeks_until(Window(last, last, by_weeks=True), self._rng.choice([18, 26, 52, 52]))
        return self._recent_window()

    def _recent_window(self) -> Window:
        rng = self._rng
        if rng.random() < 0.3:
            last = TODAY - timedelta(int(110 * rng.random() ** 2))
            return Window(last - timedelta(int(90 * rng.random() ** 2)), last, by_weeks=False)
        last = TODAY - timedelta(weeks=int(14 * rng.random() ** 5))
        [weeks] = rng.choices([1, 2, 4, 8, 13, 18], [25, 10, 35, 10, 14, 6])
        return weeks_until(Window(last, last, by_weeks=True), weeks)

    def _chosen_filters(self, scope: str) -> list[str]:
        rng = self._rng
        channels = ", ".join(f"'{channel}'" for channel in sorted(rng.sample(CHANNELS, rng.randint(1, 2))))
        chances = {
            f"@department = 'Department {skewed(rng, DEPARTMENTS)}'": 0 if scope == "supplier" else 0.2,
            f"@channel IN ({channels})": 0.15,
            f"@area = 'Area {rng.randint(1, self._retailer.areas)}'": 0.15 if scope == "supplier" else 0,
            rng.choice(["@is_promo", "NOT @is_promo", "@is_own_label"]): 0.08,
        }
        return [condition for condition, chance in chances.items() if rng.random() < chance]

    def _page(self, user: User) -> list[Query]:
        rng, retailer = self._rng, self._retailer
        [(_, names)] = rng.choices(shapes.PAGES, [weight for weight, _ in shapes.PAGES])
        window, filters = self._window(), [*user.filters, *self._chosen_filters(user.scope)]
        basket = retailer.baskets - 1 - int(retailer.baskets * rng.random() ** 6)
        customer = skewed(rng, retailer.customers_a_store * retailer.stores)
        page = []
        for name in names:
            shape = shapes.SHAPES[name]
            if user.scope in shape.scopes:
                own = window if shape.weeks is None else weeks_until(window, shape.weeks)
                sql = write(
                    shape.sql,
                    user.style,
                    own,
                    filters,
                    has_last_year=shape.has_last_year,
                    basket=basket,
                    customer=customer,
                )
                page.append(Query(name, user.scope, sql))
        return page

    def _ad_hoc(self) -> Query:
        rng = self._rng
        key, other_key = rng.sample(shapes.AD_HOC_KEYS, 2)
        sql = write(
            rng.choices(shapes.AD_HOC, [6, 2, 2])[0],
            rng.choice(STYLES[:2]),
            self._recent_window(),
            self._chosen_filters("chain"),
            key="@" + key,
            other_key="@" + other_key,
            measure=rng.choice(shapes.AD_HOC_MEASURES),
            threshold=f"{rng.uniform(0, 20):.4f}",
            category=rng.randint(1, CATEGORIES),
        )
        return Query("ad hoc", "chain", sql)
