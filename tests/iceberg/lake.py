"""PyIceberg's way to a test cluster's store. Its own S3 client would ask AWS for the bucket's region."""

import io

from pyiceberg.io import FileIO, InputFile, OutputFile
from pyiceberg.table import StaticTable

from tests.support.bucket import Bucket
from tests.support.sessions import rows

PROPERTIES = {"py-io-impl": "tests.iceberg.lake.Lake"}


class Lake(FileIO):
    bucket: Bucket

    def new_input(self, location):
        return Stored(location)

    def new_output(self, location):
        return Stored(location)

    def delete(self, location):
        self.bucket.delete(key_of(location))


class Stored(InputFile, OutputFile):
    def __len__(self):
        return len(get(self.location))

    def exists(self):
        return key_of(self.location) in Lake.bucket.list(key_of(self.location))

    def open(self, seekable=True):
        return io.BytesIO(get(self.location))

    def create(self, overwrite=False):
        return Upload(self.location)

    def to_input_file(self):
        return self


class Upload(io.BytesIO):
    def __init__(self, location):
        self.location = location

    def close(self):
        if not self.closed:
            put(self.location, self.getvalue())
        super().close()


def key_of(location):
    return location.partition("://lake/")[2]


def get(location):
    return Lake.bucket.request("GET", key_of(location))


def put(location, content):
    Lake.bucket.request("PUT", key_of(location), body=content)
    return location


def open_table(metadata_file):
    return StaticTable.from_metadata(metadata_file, PROPERTIES)


def rows_in_place(db, metadata_file):
    """What iceberg_scan gives, in the columns of the table t."""
    db.execute("CREATE OR REPLACE TEMP TABLE in_place (LIKE t INCLUDING DEFAULTS)")
    db.execute(f"INSERT INTO in_place BY NAME FROM iceberg_scan('{metadata_file}')")
    return rows(db, "in_place")


def scanned(metadata_file, **options):
    """The rows that PyIceberg finds, by their first column."""
    rows = open_table(metadata_file).scan(**options).to_arrow().to_pylist()
    return sorted((tuple(row.values()) for row in rows), key=lambda row: row[0])
