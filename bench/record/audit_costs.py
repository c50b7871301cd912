"""What tags, comparing versions and publishing a clone cost on the settled retail portal, in time and in the CPU of all
of Varve's processes. It takes the options of `python -m bench record`, and needs `--saved`."""

import tempfile
import time
from pathlib import Path

from bench.harness.portal.costs import markdown
from bench.record import phases
from bench.record.options import parse_arguments
from bench.record.saved import Saved, link_store
from bench.record.write_costs import cpu_seconds, cpu_when_quiet

ROUNDS = 3
LOAD = "INSERT INTO sales SELECT * FROM sales WHERE sale_date = '{day}' LIMIT 1000"
CHANGED = "SELECT count(*) FROM (FROM sales AT (TAG => 'audit') EXCEPT ALL FROM {})"
PUBLISHED = "SELECT arg_max(rows_added, version) FROM sys.history WHERE operation = 'PUBLISH' AND table_name = 'sales'"
REPAIRS = {"one store's day": "AND store_id = (SELECT min(store_id) FROM fix WHERE sale_date = '{day}')", "a day": ""}


def steps(repair: str) -> list[tuple[str, str]]:
    """The steps without a name are not listed."""
    return [
        ("CREATE TAG", "CREATE TAG audit"),
        ("A day's sum at the tag", "SELECT sum(net_amount) FROM sales AT (TAG => 'audit') WHERE sale_date = '{day}'"),
        ("CLONE", "CREATE TABLE fix CLONE sales"),
        ("UPDATE of the clone", f"UPDATE fix SET net_amount = net_amount + 1 WHERE sale_date = '{{day}}' {repair}"),
        ("EXCEPT ALL with the clone", CHANGED.format("fix")),
        ("", LOAD),
        ("PUBLISH", "ALTER TABLE sales PUBLISH fix"),
        ("", "DROP TABLE fix"),
        ("DROP TAG", "DROP TAG audit"),
    ]


def main() -> None:
    options = parse_arguments(__doc__)
    settled = Saved.read(options.dir / f"saved-retail-{options.lines}-{options.saved}")
    table: dict[tuple[str, str], list[str]] = {}
    with tempfile.TemporaryDirectory(prefix="run-", dir=options.dir) as scratch:
        link_store(settled.folder, Path(scratch) / "cluster")
        with phases.cluster_in(Path(scratch) / "cluster", options, take_over=True) as cluster, cluster.connect() as db:
            cpu_when_quiet(cluster)
            [(last_day,)] = cluster.sql("SELECT max(sale_date) FROM sales")
            for number, (size, repair) in enumerate([*REPAIRS.items()] * ROUNDS):
                [(day,)] = cluster.sql(f"SELECT DATE '{last_day}' - {30 * (number + 1)}")
                counts = {}
                for name, statement in steps(repair):
                    began, cpu = time.monotonic(), cpu_seconds(cluster)
                    cursor = db.execute(statement.format(day=day))
                    figures = f"{time.monotonic() - began:.2f} ({cpu_seconds(cluster) - cpu:.2f})"
                    counts[name] = cursor.fetchall()[0][0] if cursor.description else cursor.rowcount
                    table.setdefault((size, name), []).append(figures)
                changed = counts["UPDATE of the clone"]
                [(published,)] = cluster.sql(PUBLISHED)
                if not changed == published == counts["EXCEPT ALL with the clone"]:
                    raise SystemExit(f"{published} rows were published, after {counts}")
                table.setdefault((size, "Rows changed"), []).append(str(changed))
    rows = [[size, name, ", ".join(figures)] for (size, name), figures in table.items() if name]
    print(markdown([["Repair", "Step", "Seconds (core-seconds) in each round"], *rows]))


if __name__ == "__main__":
    main()
