"""Usage: tpc_data.py FOLDER [SUITE SCALE]

Writes the TPC-H and TPC-DS tables, their queries and TPC-H's published answers into FOLDER, unless they are there.
With SUITE and SCALE, it writes only that suite, into FOLDER/SUITE-SCALE.
Run it with the Python of tools/tpc-environment.txt.
"""

import shutil
import sys
from pathlib import Path

import duckdb

SUITES = {"tpch": ("dbgen", 1), "tpcds": ("dsdgen", 0.1)}


def generate(suite: str, scale: float, folder: Path) -> None:
    generator, _ = SUITES[suite]
    with duckdb.connect(config={"autoinstall_known_extensions": False}) as database:
        database.execute(f"CALL {generator}(sf = {scale})")
        for (table,) in database.execute("SHOW TABLES").fetchall():
            database.table(table).write_parquet(str(folder / f"{table}.parquet"))
        for number, query in database.execute(f"FROM {suite}_queries()").fetchall():
            (folder / f"{number}.sql").write_text(query)
        if suite == "tpch":
            answers = database.execute("SELECT query_nr, answer FROM tpch_answers() WHERE scale_factor = ?", [scale])
            for number, answer in answers.fetchall():
                (folder / f"{number}.csv").write_text(answer)


def provide(suite: str, scale: float, folder: Path) -> None:
    if folder.exists():
        return
    print(f"Generating {folder}")
    unfinished = folder.with_name(f"{folder.name}.unfinished")
    shutil.rmtree(unfinished, ignore_errors=True)
    unfinished.mkdir(parents=True)
    generate(suite, scale, unfinished)
    unfinished.rename(folder)


def main(root: str, suite: str | None = None, scale: str | None = None) -> None:
    if suite and scale:
        provide(suite, float(scale), Path(root) / f"{suite}-{scale}")
        return
    for name, (_, default_scale) in SUITES.items():
        provide(name, default_scale, Path(root) / name)


if __name__ == "__main__":
    main(*sys.argv[1:])
