"""Writes, and reading what they replaced. DuckDB makes the same changes to a file in the cluster's folder."""

from functools import partial

from bench.dashboards.sales import LOAD_ROWS
from bench.features.rig import (
    FINGERPRINT,
    LARGE_REPEATS,
    SMALL_REPEATS,
    Rig,
    expect,
    median_seconds,
    print_line,
    seconds_of,
)
from bench.harness.peers import quoted

MERGE = """MERGE INTO sales USING (SELECT * REPLACE (sale_id + (sale_id % 2) * {shift} AS sale_id, cost + 1 AS cost)
                                   FROM batch) AS source ON sales.sale_id = source.sale_id
           WHEN MATCHED THEN UPDATE SET cost = source.cost WHEN NOT MATCHED THEN INSERT BY NAME"""


def loads(rig: Rig) -> None:
    file = rig.data.load_file(0)
    rig.cluster.load("small", file)
    rig.theirs(f"CREATE TABLE small AS FROM {quoted(file)}")
    ours = median_seconds(partial(rig.cluster.load, "small", file), SMALL_REPEATS)
    theirs = median_seconds(partial(rig.theirs, f"INSERT INTO small FROM {quoted(file)}"), SMALL_REPEATS)
    print_line("`varve load` of a small file", LOAD_ROWS, ours, theirs)
    rig.compare("`INSERT ... VALUES`", [f"INSERT INTO small (sale_id) VALUES ({n})" for n in range(SMALL_REPEATS)])
    rig.compare("`UPDATE` in a small table", [f"UPDATE small SET cost = 1 WHERE sale_id = {n}" for n in range(5)])
    rig.check_table("small")
    print_line("`CREATE TABLE`", None, median_seconds(partial(rig.ours, "CREATE OR REPLACE TABLE empty (a INT)"), 5))
    for what, query in {
        "`CREATE TABLE AS`, a copy": "FROM sales",
        "`CREATE TABLE AS`, a summary": "SELECT sale_date, store_id, sum(revenue) AS revenue FROM sales GROUP BY ALL",
        "`CREATE TABLE AS`, by customer": "SELECT customer_id, sum(revenue) AS revenue FROM sales GROUP BY ALL",
    }.items():
        rig.compare(what, [f"CREATE OR REPLACE TABLE made AS {query}"] * LARGE_REPEATS)


def audit(rig: Rig, what: str, rows: int) -> None:
    """Of the newest version, which changed `rows` rows."""
    sql = f"SELECT count(*) FROM table_changes('sales', {rig.version - 1}, {rig.version})"
    print_line(f"`table_changes` of {what}", rows, seconds_of(lambda: expect(sql, rig.ours(sql), [(rows,)])))


def changes(rig: Rig) -> None:
    first, day = rig.theirs("SELECT min(sale_id), max(sale_date) FROM sales")[0]
    before = rig.ours(f"SELECT {FINGERPRINT} FROM sales")
    past = f"SELECT {FINGERPRINT} FROM sales AT (VERSION => {rig.version})"
    rounds = range(LARGE_REPEATS)

    rig.compare(
        "`UPDATE` of one row", [f"UPDATE sales SET cost = cost + 1 WHERE sale_id = {first + n}" for n in rounds]
    )
    audit(rig, "that", 2)
    rig.compare("`DELETE` of one row", [f"DELETE FROM sales WHERE sale_id = {first + n}" for n in rounds])
    rig.compare("`UPDATE` of a day", [f"UPDATE sales SET cost = cost + 1 WHERE sale_date = '{day}'" for _ in rounds])
    audit(rig, "that", 2 * rig.theirs(f"SELECT count(*) FROM sales WHERE sale_date = '{day}'")[0][0])
    rig.compare("`DELETE` of a store, in every file", [f"DELETE FROM sales WHERE store_id = {n + 1}" for n in rounds])
    for size, condition in {"small": "store_id = 1000", "large": "true"}.items():
        for run in (rig.ours, rig.theirs):
            run(f"CREATE OR REPLACE TABLE batch AS FROM sales WHERE sale_date = '{day}' AND {condition}")
        shifts = [10**10 * (n + 1) * len(condition) for n in rounds]
        rig.compare(f"`MERGE` of a {size} batch, half of it new", [MERGE.format(shift=shift) for shift in shifts])
    rig.compare("`UPDATE` of every row", ["UPDATE sales SET quantity = quantity + 1"])
    rig.check_table("sales")

    rig.compare("Sums over the table", [f"SELECT {FINGERPRINT} FROM sales"] * LARGE_REPEATS, rows=1)
    took = median_seconds(lambda: expect(past, rig.ours(past), before), LARGE_REPEATS)
    print_line("The same at a past version", 1, took)
