"""Usage: tpc_data.py FOLDER

Writes the TPC-H and TPC-DS tables, their queries and TPC-H's published answers into FOLDER, unless they are there.
Run it with the Python of tools/tpc-environment.txt.
"""

import shutil
import sys
from pathlib import Path

import duckdb

SUITES = {"tpch": ("dbgen", 1), "tpcds": ("dsdgen", 0.1)}


def generate(suite: str, folder: Path) -> None:
    generator, scale = SUITES[suite]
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


def main(root: Path) -> None:
    for suite in SUITES:
        if (root / suite).exists():
            continue
        print(f"Generating {root / suite}")
        unfinished = root / f"{suite}.unfinished"
        shutil.rmtree(unfinished, ignore_errors=True)
        unfinished.mkdir(parents=True)
        generate(suite, unfinished)
        unfinished.rename(root / suite)


if __name__ == "__main__":
    main(Path(sys.argv[1]))
