"""How each tool writes the source of a query and its conditions, when it is connected to PostgreSQL."""

import re
from collections.abc import Callable
from dataclasses import dataclass, replace
from datetime import UTC, date, datetime, time, timedelta
from zoneinfo import ZoneInfo

from bench.tools.model import FIELD, FIELDS, fields_in, joins_for, table_of, time_of

PART = re.compile(r"<<(\w+)(?: \+(\d+))?\|(.*?)>>")


@dataclass(frozen=True)
class View:
    """What a user has chosen on a page: the last so many days, up to today in the user's zone, and some conditions."""

    zone: str
    today: date
    days: int
    conditions: tuple[str, ...]
    clock_shift_s: int  # The real clock is this far ahead of the firm's, which stays near the end of its data.

    @property
    def first(self) -> date:
        return self.today - timedelta(self.days - 1)

    @property
    def tomorrow(self) -> date:
        return self.today + timedelta(1)

    def clock(self, function: str = "NOW()") -> str:
        return f"({function} - INTERVAL '{self.clock_shift_s} seconds')"


def joined(fact: str, text: str, alias_of: Callable[[str], str], table: str, join: str = "LEFT JOIN") -> str:
    """Fills in $FROM and the fields. `table` is the format of a table's name with its alias."""
    source = f"FROM {table.format(fact, alias_of(fact))}" + "".join(
        f" {join} {table.format(other, alias_of(other))} ON {condition.replace('#', alias_of(other))}"
        for other, condition in joins_for(fact, text).items()
    )
    return FIELD.sub(lambda field: f'{alias_of(table_of(fact, field[1]))}."{field[1]}"', text.replace("$FROM", source))


def where(*conditions: str) -> str:
    return "WHERE " + " AND ".join(f"({condition})" for condition in conditions)


def looker(fact: str, text: str, view: View) -> str:
    """A relative filter's bounds are subqueries, which find midnight in the user's zone."""
    zone = f"AT TIME ZONE '{view.zone}'"
    start = f"(DATE_TRUNC('day', {view.clock('CURRENT_TIMESTAMP')} {zone}) + ({1 - view.days} || ' day')::INTERVAL)"
    end = f"({start} + ({view.days} || ' day')::INTERVAL)"
    window = f"(( @placed_at ) >= ((SELECT ({start} {zone}))) AND ( @placed_at ) < ((SELECT ({end} {zone}))))"
    return joined(fact, text.replace("$WHERE", where(window, *view.conditions)), str, '"public"."{}" AS "{}"')


def metabase(fact: str, text: str, view: View) -> str:
    """The fact goes by its full name, and days are those of the session, in UTC."""
    window = (
        f"@placed_at >= CAST(CAST(({view.clock()} + INTERVAL '-{view.days} day') AS date) AS timestamptz)",
        f"@placed_at < CAST(CAST(({view.clock()} + INTERVAL '1 day') AS date) AS timestamptz)",
    )
    own = f'"public"."{fact}"'
    text = text.replace("$WHERE", where(*window, *view.conditions))
    sql = joined(fact, text, lambda table: own if table == fact else f'"{table}__via__id"', '"public"."{}" AS {}')
    return sql.replace(f"{own} AS {own}", own)


def superset(fact: str, text: str, view: View) -> str:
    """A virtual dataset selects all of its columns and joins all of its tables, whatever the chart uses."""
    more = "@status @rating" if fact == "deliveries" and "@rating" in text else ""
    fields = [*FIELDS[fact], *FIELDS["restaurants"], *FIELDS["brands"], *FIELDS["cities"], *fields_in(more)]
    dataset = joined(fact, f"SELECT {', '.join(f'@{field}' for field in fields)} $FROM", str, "public.{} {}")
    first, end = (
        f"TO_TIMESTAMP('{day} 00:00:00.000000', 'YYYY-MM-DD HH24:MI:SS.US')" for day in (view.first, view.tomorrow)
    )
    conditions = " AND ".join([f"@placed_at >= {first} AND @placed_at < {end}", *view.conditions])
    text = text.replace("$WHERE", f"WHERE {conditions}").replace("$FROM", f"FROM ({dataset}) AS virtual_table")
    return FIELD.sub(r"\1", text)


def cube(fact: str, text: str, view: View) -> str:
    """The bounds are the first and last milliseconds of the user's days, written in UTC."""
    first, last = (
        datetime.combine(day, clock, ZoneInfo(view.zone)).astimezone(UTC).strftime("%FT%T.%f")[:-3]
        for day, clock in ((view.first, time.min), (view.today, time.max))
    )
    window = f"@placed_at >= '{first}Z'::timestamptz AND @placed_at <= '{last}Z'::timestamptz"
    text = text.replace("$WHERE", where(window, *view.conditions))
    return joined(fact, text, lambda table: f'"{table}"', "public.{} AS {}")


def power_bi(fact: str, text: str, view: View) -> str:
    """Each join, and then the filter, wraps the query so far in another subquery that lists its columns."""
    time = time_of(fact)
    window = f"{time} < timestamp '{view.tomorrow} 00:00:00' and {time} >= timestamp '{view.first} 00:00:00'"
    conditions = " and ".join(f"({condition})" for condition in (window, *view.conditions))
    joins = joins_for(fact, text + conditions)
    fields = fields_in(text + conditions + " ".join(joins.values()))
    have = [field for field in fields if table_of(fact, field) == fact]
    source = "select " + ", ".join(f'"{field}"' for field in have) + f' from "public"."{fact}" "$Table"'
    for table, condition in joins.items():
        new = [field for field in fields if table_of(fact, field) == table]
        columns = [*(f'"$Outer"."{field}"' for field in have), *(f'"$Inner"."{field}"' for field in new)]
        on = FIELD.sub(r'"$Outer"."\1"', condition).replace("#", '"$Inner"')
        source = f"""select {", ".join(columns)} from ({source}) "$Outer"
            left outer join "public"."{table}" "$Inner" on ({on})"""
        have += new
    rows = f'select {", ".join(f"@{field}" for field in have)} from ({source}) "_" where {conditions}'
    return FIELD.sub(r'"rows"."\1"', text).replace("$FROM $WHERE", f"""from ({FIELD.sub(r'"_"."\1"', rows)}) "rows" """)


def metricflow(fact: str, text: str, view: View) -> str:
    """The measures' rows are cut to the range of days and joined in a subquery, and other conditions come outside."""
    day = f"DATE_TRUNC('day', {time_of(fact)})"
    text = text.replace("$WHERE", where(*view.conditions) if view.conditions else "")
    columns = [f"{day} AS metric_time__day", *(f"@{field} AS {fact}__{field}" for field in fields_in(text))]
    rows = f"SELECT {', '.join(columns)} $FROM WHERE {day} BETWEEN '{view.first}' AND '{view.today}'"
    source = joined(fact, rows, lambda table: f"{table}_src_10000", '"public"."{}" {}', "LEFT OUTER JOIN")
    return FIELD.sub(rf"{fact}__\1", text).replace("$FROM", f"FROM ({source}) subq_3")


EMITTERS = {
    "Looker": looker,
    "Metabase": metabase,
    "Superset": superset,
    "Cube": cube,
    "Power BI": power_bi,
    "dbt": metricflow,
}


def emit(tool: str, template: str, view: View) -> str:
    """In a template, `<<orders +6| ...>>` is a part that reads `orders`, from six days before the window."""

    def part(found: re.Match[str]) -> str:
        return EMITTERS[tool](found[1], found[3], replace(view, days=view.days + int(found[2] or 0)))

    return " ".join(PART.sub(part, " ".join(template.split())).split())
