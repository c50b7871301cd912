"""Running `varve load` on files that a test writes."""

import itertools
import os
import subprocess

import pyarrow as pa
import pyarrow.parquet as pq

numbers = itertools.count()


class Loads:
    """One table, and a folder for its files."""

    def __init__(self, cluster, folder):
        self.cluster = cluster
        self.folder = folder
        self.table = f"loaded_{next(numbers)}"

    def create(self, columns):
        """None leaves the table to the load."""
        if columns:
            self.cluster.sql(f"CREATE OR REPLACE TABLE {self.table} {columns}")

    def file(self, name, content):
        path = self.folder / name
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(content.encode() if isinstance(content, str) else content)
        return path

    def csv(self, lines, name="in.csv"):
        return self.file(name, lines.replace(" / ", "\n") + "\n")

    def parquet(self, columns, name="in.parquet", footer=None, group_rows=None, **options):
        table = pa.table(columns)
        path = self.file(name, b"")
        with pq.ParquetWriter(path, table.schema, **options) as writer:
            writer.write_table(table, group_rows)
            writer.add_key_value_metadata(footer or {})
        return path

    def run(self, *arguments, zone="UTC"):
        command = [self.cluster.binary, "load", "--dir", self.cluster.dir, self.table, *arguments]
        return subprocess.run(command, capture_output=True, text=True, env=os.environ | {"PGTZ": zone}, check=False)

    def load(self, *arguments, zone="UTC"):
        """Returns the notices."""
        result = self.run(*arguments, zone=zone)
        assert result.returncode == 0, result.stderr
        assert result.stdout.splitlines()[-1].isdigit()
        return result.stderr

    def refusal(self, *arguments, zone="UTC"):
        """Returns the error, once it is sure that nothing was committed."""
        before = self.cluster.sql("SHOW varve.version")
        result = self.run(*arguments, zone=zone)
        assert result.returncode != 0, self.texts()
        assert self.cluster.sql("SHOW varve.version") == before
        return result.stderr

    def texts(self):
        """Each row, with | between its values."""
        rows = self.cluster.sql(f"SELECT COLUMNS(*)::VARCHAR FROM {self.table}")
        return sorted("|".join("NULL" if value is None else value for value in row) for row in rows)

    def types(self):
        return [*self.cluster.sql(f"SELECT typeof(COLUMNS(*)) FROM {self.table} LIMIT 1")[0]]
