"""Rows on their way out. DuckDB writes the same rows to a CSV file in order, on as many cores."""

import subprocess
from functools import partial

from bench.features.rig import LARGE_REPEATS, SMALL_REPEATS, Rig, expect, median_seconds, print_line
from bench.harness.peers import quoted

SOME_ROWS = "store_id % 3 = 0"


def select(rig: Rig, sql: str, binary: bool, rows: int) -> None:
    """Until libpq holds the rows: making Python's objects of them is the client's own business."""
    expect(sql, rig.session.execute(sql.encode(), binary=binary).rowcount, rows)


def copy_out(rig: Rig, sql: str, options: str, rows: int) -> None:
    command = f"COPY ({sql}) TO STDOUT ({options})"
    target = rig.cluster.dir / "export"
    subprocess.run(["psql", "-Xq", rig.cluster.dsn, "-c", command, "-o", target], check=True)
    if "binary" not in options:
        expect(command, int(subprocess.check_output(["wc", "-l", target]).split()[0]), rows)
    target.unlink()


def exports(rig: Rig) -> None:
    first = rig.theirs("SELECT min(sale_id) FROM sales")[0][0]
    point = [f"FROM sales WHERE sale_id = {first + 100_003 * n}" for n in range(SMALL_REPEATS)]
    rig.compare("`SELECT *` of one row by its ID", point, rows=1)
    glance = median_seconds(partial(select, rig, "FROM sales LIMIT 100", False, 100), SMALL_REPEATS)
    print_line("`SELECT * LIMIT 100`", 100, glance, median_seconds(partial(rig.theirs, "FROM sales LIMIT 100"), 5))
    rig.compare("The newest 100 rows", ["FROM sales ORDER BY sold_at DESC, sale_id LIMIT 100"] * 5, rows=100)
    target = quoted(rig.cluster.dir / "export.csv")
    for order in ("", " ORDER BY customer_id, sale_id"):
        sql = f"SELECT * FROM sales WHERE {SOME_ROWS}{order}"
        rows = rig.theirs(f"SELECT count(*) FROM ({sql})")[0][0]
        theirs = median_seconds(partial(rig.theirs, f"COPY ({sql}) TO {target}"), LARGE_REPEATS)
        ways = {"`COPY TO STDOUT`, CSV": partial(copy_out, rig, sql, "FORMAT csv", rows)}
        if not order:
            ways["`COPY TO STDOUT`, binary"] = partial(copy_out, rig, sql, "FORMAT binary", rows)
            ways["`SELECT *`, text"] = partial(select, rig, sql, False, rows)
            ways["`SELECT *`, binary"] = partial(select, rig, sql, True, rows)
        for what, action in ways.items():
            print_line(what + (", sorted" if order else ""), rows, median_seconds(action, LARGE_REPEATS), theirs)
