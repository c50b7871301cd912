"""How four kinds of BI tool write the same tile."""

import re
from dataclasses import dataclass, replace
from datetime import date, timedelta

from bench.retail.data import FIRST_DAY
from bench.retail.shapes import RETURNS

STYLES = ("outer joins", "wide view", "source subquery", "wrapped")
FIELD = re.compile(r"@(\w+)")
# By alias: the alias that it hangs on, its join, and its fields.
JOINS = {
    "c": ("s", "calendar AS c ON c.cal_date = s.sale_date", "week_key week_start day_name"),
    "st": ("s", "stores AS st ON st.store_id = s.store_id", "store_name area region store_format"),
    "p": ("s", "products AS p ON p.product_id = s.product_id", "sku product_name brand supplier_id is_own_label"),
    "su": ("p", "suppliers AS su ON su.supplier_id = p.supplier_id", "supplier_name country"),
    "sc": ("p", "subcategories AS sc ON sc.subcategory_id = p.subcategory_id", "subcategory"),
    "ca": ("sc", "categories AS ca ON ca.category_id = sc.category_id", "category"),
    "d": ("ca", "departments AS d ON d.department_id = ca.department_id", "department"),
}
ALIAS_OF = {field: alias for alias, (_, _, fields) in JOINS.items() for field in fields.split()}
FISCAL_YEAR = timedelta(weeks=52)


def week_key(day: date) -> int:
    years, week = divmod((day - FIRST_DAY).days // 7, 52)
    return (FIRST_DAY.year + years) * 100 + week + 1


@dataclass(frozen=True)
class Window:
    first: date
    last: date
    by_weeks: bool

    def last_year(self) -> "Window":
        return replace(self, first=self.first - FISCAL_YEAR, last=self.last - FISCAL_YEAR)

    def condition(self, style: str) -> str:
        if self.by_weeks:
            return f"@week_key BETWEEN {week_key(self.first)} AND {week_key(self.last)}"
        if style == "wide view":
            return f"@sale_date >= '{self.first}' AND @sale_date < '{self.last + timedelta(1)}'"
        return f"@sale_date BETWEEN DATE '{self.first}' AND DATE '{self.last}'"


def joins_for(fields: set[str], kind: str) -> str:
    needed = {ALIAS_OF.get(field, "s") for field in fields}
    for alias in reversed(JOINS):
        if alias in needed:
            needed.add(JOINS[alias][0])
    return "".join(f" {kind} JOIN {join}" for alias, (_, join, _) in JOINS.items() if alias in needed)


def with_tables(sql: str, style: str, facts: str) -> str:
    fields = set(FIELD.findall(sql))
    joined = f"FROM {facts}" + joins_for(fields, "INNER" if style == "wrapped" else "LEFT")
    if style == "wide view":
        return FIELD.sub(r"w.\1", sql).replace("{FROM}", "FROM sales_wide AS w")
    if style == "source subquery":
        columns = ", ".join(f'{ALIAS_OF.get(field, "s")}.{field} AS "{field}"' for field in sorted(fields))
        return FIELD.sub(r'"source"."\1"', sql).replace("{FROM}", f'FROM (SELECT {columns} {joined}) AS "source"')
    return FIELD.sub(lambda field: f"{ALIAS_OF.get(field[1], 's')}.{field[1]}", sql).replace("{FROM}", joined)


def wrapped(sql: str) -> str:
    """Such tools sort and cut outside a subquery."""
    ending = re.search(r"ORDER BY( \d(?: DESC)?(?: NULLS LAST)?,?)+( LIMIT \d+)?$", sql)
    if ending is None:
        return sql
    return f'SELECT "_".* FROM ({sql[: ending.start()]}) AS "_" {ending[0]}' + ("" if ending[2] else " LIMIT 1000001")


def write(
    template: str,
    style: str,
    window: Window,
    filters: list[str],
    *,
    has_last_year: bool = False,
    facts: str = "sales AS s",
    **values: object,
) -> str:
    this_year, last_year = window.condition(style), window.last_year().condition(style)
    dates = f"(({this_year}) OR ({last_year}))" if has_last_year else this_year
    parts = {"FROM": "{FROM}", "WHERE": "WHERE " + " AND ".join([dates, *filters])}
    sql = template.format(THIS_YEAR=this_year, LAST_YEAR=last_year, RETURNS="{RETURNS}", **parts, **values)
    sql = " ".join(with_tables(sql, style, facts).split())
    if "{RETURNS}" in sql:
        returns = with_tables(RETURNS.format(**parts), "outer joins", "returns AS s")
        sql = sql.replace("{RETURNS}", returns.replace("s.sale_date", "s.return_date"))
    return wrapped(sql) if style == "wrapped" else sql
