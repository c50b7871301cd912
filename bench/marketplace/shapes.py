"""The portal's queries. Each means the same to PostgreSQL and to DuckDB, and orders its rows fully.

A shape marks columns as @name, and leaves $source and its conditions to the tool that writes it.
"""

import re
from dataclasses import dataclass
from datetime import date, timedelta
from string import Template

from bench.marketplace.data import ALIAS_OF, DIMENSIONS, JOINS, TODAY

TOOLS = ("modelled", "star", "view", "wrapped")
COLUMN = re.compile(r"@(\w+)")


def ratio(above: str, below: str) -> str:
    return f"CAST({above} AS DOUBLE PRECISION) / NULLIF(CAST({below} AS DOUBLE PRECISION), 0)"


SHAPES = {
    "headline": f"""SELECT SUM(@gmv) AS sales, SUM(@quantity) AS units, COUNT(DISTINCT @order_id) AS orders,
        {ratio("SUM(@gmv)", "COUNT(DISTINCT @order_id)")} AS order_value
        FROM $source WHERE $scope AND $period AND @status <> 'cancelled'""",
    "against the period before": """SELECT 'current' AS span, SUM(@gmv) AS sales, SUM(@commission) AS fees
        FROM $source WHERE $scope AND $period UNION ALL
        SELECT 'previous', SUM(@gmv), SUM(@commission) FROM $source WHERE $scope AND $before ORDER BY 1""",
    "daily trend": """SELECT @order_date, COALESCE(SUM(@gmv - COALESCE(@refund, 0)), 0) AS net, COUNT(*) AS items
        FROM $source WHERE $scope AND $period GROUP BY 1 ORDER BY 1""",
    "monthly trend": f"""SELECT @month_start, SUM(@gmv) AS sales, {ratio("SUM(@commission)", "SUM(@gmv)")} AS take_rate
        FROM $source WHERE $scope AND $whole_year GROUP BY 1 ORDER BY 1""",
    "year on year": """SELECT @vertical, SUM(CASE WHEN $period THEN @gmv ELSE 0 END) AS this_year,
        SUM(CASE WHEN $year_ago THEN @gmv ELSE 0 END) AS last_year
        FROM $source WHERE $scope AND ($period OR $year_ago) GROUP BY 1 ORDER BY 1""",
    "top listings": """SELECT @listing_id, @title, SUM(@gmv) AS sales, SUM(@quantity) AS units
        FROM $source WHERE $scope AND $period GROUP BY 1, 2 ORDER BY 3 DESC, 1 LIMIT 25""",
    "category tree": """SELECT @vertical, @family_name, SUM(@gmv) AS sales, SUM(@discount) AS discounts
        FROM $source WHERE $scope AND $period GROUP BY ROLLUP (@vertical, @family_name)
        ORDER BY 1 NULLS FIRST, 2 NULLS FIRST""",
    "brand movers": """WITH cur AS (
          SELECT @brand_name AS brand, SUM(@gmv) AS sales FROM $source WHERE $scope AND $period GROUP BY 1),
        prev AS (SELECT @brand_name AS brand, SUM(@gmv) AS sales FROM $source WHERE $scope AND $before GROUP BY 1)
        SELECT COALESCE(cur.brand, prev.brand) AS brand, COALESCE(cur.sales, 0) - COALESCE(prev.sales, 0) AS gain
        FROM cur FULL OUTER JOIN prev ON cur.brand = prev.brand ORDER BY 2 DESC, 1 LIMIT 10""",
    "leaders by region": """SELECT * FROM (
          SELECT @region, @category_name, SUM(@quantity) AS units,
            ROW_NUMBER() OVER (PARTITION BY @region ORDER BY SUM(@quantity) DESC, @category_name) AS place
          FROM $source WHERE $scope AND $period GROUP BY @region, @category_name) AS ranked
        WHERE place <= 3 ORDER BY 1, 4""",
    "country share": f"""SELECT @country_name, SUM(@gmv) AS sales,
        {ratio("SUM(@gmv)", "SUM(SUM(@gmv)) OVER ()")} AS part
        FROM $source WHERE $scope AND $period GROUP BY 1 ORDER BY 2 DESC, 1""",
    "weekly buyers": """SELECT CAST(DATE_TRUNC('week', @order_date) AS DATE) AS week_of,
        COUNT(DISTINCT @buyer_id) AS buyers FROM $source WHERE $scope AND $period GROUP BY 1 ORDER BY 1""",
    "traffic mix": f"""SELECT @traffic_source, @device, SUM(@gmv) AS sales,
        {ratio("SUM(CASE WHEN @is_sponsored THEN @gmv END)", "SUM(@gmv)")} AS sponsored
        FROM $source WHERE $scope AND $period GROUP BY 1, 2 ORDER BY 1, 2""",
    "coupons": """SELECT @coupon_code, SUM(@discount) AS given, COUNT(DISTINCT @order_id) AS orders FROM $source
        WHERE $scope AND $period AND @coupon_code IS NOT NULL GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 15""",
    "on time": f"""SELECT @carrier, AVG(CAST(@delivery_days AS DOUBLE PRECISION)) AS mean_days,
        {ratio("SUM(CASE WHEN @delivery_days <= @promised_days THEN 1 ELSE 0 END)", "COUNT(@delivery_days)")} AS on_time
        FROM $source WHERE $scope AND $period GROUP BY 1 ORDER BY 1""",
    "return reasons": """SELECT @return_reason, COUNT(*) AS items, SUM(@refund) AS refunds
        FROM $source WHERE $scope AND $period AND @status = 'returned' GROUP BY 1 ORDER BY 2 DESC, 1""",
    "seller scorecard": f"""SELECT @seller_name, @tier, COUNT(*) AS items,
        AVG(CAST(@rating AS DOUBLE PRECISION)) AS stars, {ratio("COUNT(@refund)", "COUNT(*)")} AS return_rate
        FROM $source WHERE $scope AND $period GROUP BY 1, 2 HAVING COUNT(*) >= 3 ORDER BY 3 DESC, 1 LIMIT 20""",
    "today by hour": """SELECT CAST(EXTRACT(HOUR FROM @ordered_at) AS INTEGER) AS hour_no, COUNT(*) AS items,
        SUM(@gmv) AS sales, MAX(@ordered_at) AS latest FROM $source WHERE $scope AND $today GROUP BY 1 ORDER BY 1""",
    "latest items": """SELECT @ordered_at, @item_id, @order_id, @title, @status, @gmv
        FROM $source WHERE $scope AND $period ORDER BY 1 DESC, 2 DESC LIMIT 20""",
    "filter list": "SELECT DISTINCT $listed FROM $source WHERE $scope AND $period ORDER BY 1 NULLS LAST LIMIT 100",
    "one order": """SELECT @item_id, @ordered_at, @title, @seller_name, @quantity, @gmv, @tax, @status, @carrier
        FROM $source WHERE @order_id = $order ORDER BY 1""",
    "one buyer": """SELECT @order_id, MIN(@order_date) AS placed, SUM(@gmv) AS paid, SUM(@refund) AS refunded
        FROM $source WHERE @buyer_id = $buyer AND $whole_year GROUP BY 1 ORDER BY 1 DESC LIMIT 50""",
    "ad hoc": """SELECT $groups, $measure AS measure, COUNT(*) AS items FROM $source
        WHERE $period AND @unit_price > $price GROUP BY 1, 2 ORDER BY 4 DESC, 1 NULLS LAST, 2 NULLS LAST LIMIT 100""",
}


@dataclass(frozen=True)
class Page:
    """What the tiles of one page share."""

    tool: str
    first: date
    last: date
    values: dict[str, str]

    def _between(self, first: date, last: date) -> str:
        if self.tool == "modelled":
            return f"(@ordered_at >= TIMESTAMP '{first}' AND @ordered_at < TIMESTAMP '{last + timedelta(1)}')"
        return f"(@{'calendar' if self.tool == 'star' else 'order'}_date BETWEEN DATE '{first}' AND DATE '{last}')"

    def sql(self, shape: str) -> str:
        length, year = self.last - self.first + timedelta(1), timedelta(weeks=52)
        text = Template(" ".join(SHAPES[shape].split())).safe_substitute(
            self.values,
            period=self._between(self.first, self.last),
            before=self._between(self.first - length, self.last - length),
            year_ago=self._between(self.first - year, self.last - year),
            whole_year=self._between((self.last - year).replace(day=1), self.last),
            today=self._between(TODAY, TODAY),
        )
        if self.tool == "view":
            return COLUMN.sub(r'"r"."\1"', text).replace("$source", '"item_report" AS "r"')
        columns = sorted(set(COLUMN.findall(text)))
        if self.tool == "wrapped":
            inner = qualified(", ".join(f'@{column} AS "{column}"' for column in columns))
            source = f'(SELECT {inner} FROM {joined(columns, "LEFT OUTER")}) AS "source"'
            return COLUMN.sub(r'"source"."\1"', text).replace("$source", source)
        return qualified(text).replace("$source", joined(columns, "INNER" if self.tool == "star" else "LEFT"))


def qualified(text: str) -> str:
    return COLUMN.sub(lambda found: f"{ALIAS_OF.get(found[1], 'f')}.{found[1]}", text)


def joined(columns: list[str], kind: str) -> str:
    """The facts with the dimensions that hold those columns, and those on the way to them."""
    needed = {ALIAS_OF.get(column) for column in columns}
    for alias, (_, on, _) in reversed(DIMENSIONS.items()):
        if alias in needed:
            needed.add(on.partition(".")[0])
    return " ".join(["order_items AS f", *(f"{kind} {join}" for alias, join in JOINS.items() if alias in needed)])
