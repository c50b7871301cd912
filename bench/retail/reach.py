"""Which of the first baskets a query can touch, read from its text, so that an oracle need make no others.

Too wide a reach costs only time, since the query still filters. Too narrow a one makes right answers look wrong.
"""

import re
from dataclasses import dataclass
from datetime import date, timedelta

import duckdb

from bench.retail.data import DAYS, FIRST_DAY, LINES_A_BASKET, MOST_DAYS_LATE, MOST_DAYS_TO_RETURN, TODAY, Retailer

DATES = re.compile(r"""sale_date"? (?:BETWEEN DATE|>=) '([\d-]+)' AND (?:DATE|\S+ <) '([\d-]+)'""")
WEEKS = re.compile(r'week_key"? BETWEEN (\d+) AND (\d+)')
STORES = re.compile(r"""\b(store_id|store_name|area)"? = (\d+|'[\w ]+')""")
BASKET = re.compile(r'basket_id"? = (\d+)')
CUSTOMER = re.compile(r'customer_id"? = (\d+)')
# DuckDB gives a range one thread.
BASKETS_A_RANGE = 10_000_000


def week_start(key: str) -> date:
    year, week = divmod(int(key), 100)
    return FIRST_DAY + timedelta(weeks=52 * (year - FIRST_DAY.year) + week - 1)


@dataclass(frozen=True)
class Reach:
    retailer: Retailer
    sql: str

    @property
    def windows(self) -> list[tuple[date, date]]:
        """The first and last days of sale, in order. They may overlap."""
        found = {(date.fromisoformat(first), date.fromisoformat(last)) for first, last in DATES.findall(self.sql)}
        found |= {(week_start(first), week_start(last) + timedelta(6)) for first, last in WEEKS.findall(self.sql)}
        earlier = timedelta(MOST_DAYS_TO_RETURN if "FROM returns" in self.sql else 0)
        return sorted((first - earlier, last) for first, last in found) or [(FIRST_DAY, TODAY)]

    @property
    def baskets(self) -> list[range]:
        """No basket is in two of them."""
        if basket := BASKET.search(self.sql):
            return [range(int(basket[1]), int(basket[1]) + 1)]
        a_day = self.retailer.baskets / (DAYS - 0.5)
        ranges, end = [], 0
        for first, last in self.windows:
            begin = max(int((first - FIRST_DAY).days * a_day) - 1, end)
            end = max(min(int(((last - FIRST_DAY).days + MOST_DAYS_LATE + 1) * a_day) + 2, self.retailer.baskets), end)
            ranges += [range(n, min(n + BASKETS_A_RANGE, end)) for n in range(begin, end, BASKETS_A_RANGE)]
        return ranges or [range(0)]

    @property
    def lines(self) -> float:
        """Roughly how many must be made."""
        if BASKET.search(self.sql) or CUSTOMER.search(self.sql):
            return LINES_A_BASKET
        retailer = self.retailer
        parts = [retailer.areas if field == "area" else retailer.stores for field, _ in STORES.findall(self.sql)]
        days = sum((last - first).days + 1 for first, last in self.windows)
        return retailer.lines * days / DAYS / max(parts, default=1)

    def sales_query(self, db: duckdb.DuckDBPyConnection) -> str:
        """`db` has the table `stores` as it is now, since they move between areas."""
        conditions = [f"customer_id = {customer}" for customer in CUSTOMER.findall(self.sql)]
        for field, value in set(STORES.findall(self.sql)):
            stores = db.execute(f"SELECT store_id FROM stores WHERE {field} = {value}").fetchall()
            conditions.append(f"store_id IN ({', '.join(str(store) for (store,) in stores) or 'NULL'})")
        days = " OR ".join(f"sale_date BETWEEN '{first}' AND '{last}'" for first, last in self.windows)
        numbers = "(" + " UNION ALL ".join(f"FROM range({part.start}, {part.stop})" for part in self.baskets) + ")"
        where = " AND ".join([*conditions, f"({days})"])
        return self.retailer.sales_query(f"(SELECT b FROM ({self.retailer.baskets_query(numbers)}) WHERE {where})")
