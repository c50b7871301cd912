"""Iceberg tables with what PyIceberg cannot write: deletes of all three kinds, defaults and damage."""

import io
import itertools
import json
import struct
import uuid
import zlib

import fastavro
import pyarrow as pa
import pyarrow.parquet as pq
from pyroaring import BitMap

from tests.iceberg.lake import put

PATH_ID, POSITION_ID = 2147483546, 2147483545
ARROW_TYPES = {"long": pa.int64(), "int": pa.int32(), "string": pa.string()}


def record(name, *fields):
    return {
        "type": "record",
        "name": name,
        "fields": [{"field-id": id, "name": name, "type": type} for id, name, type in fields],
    }


def bounds(key_id):
    pair = record(f"k{key_id}", (key_id, "key", "int"), (key_id + 1, "value", "bytes"))
    return ["null", {"type": "array", "logicalType": "map", "items": pair}]


def entry_schema(partition_types):
    partition = record("r102", *((1000 + i, f"p{i}", ["null", type]) for i, type in enumerate(partition_types)))
    file = record(
        "r2",
        *((134, "content", "int"), (100, "file_path", "string"), (101, "file_format", "string")),
        *((102, "partition", partition), (103, "record_count", "long"), (104, "file_size_in_bytes", "long")),
        *((125, "lower_bounds", bounds(126)), (128, "upper_bounds", bounds(129))),
        (135, "equality_ids", ["null", {"type": "array", "items": "int", "element-id": 136}]),
        *((131, "key_metadata", ["null", "bytes"]), (143, "referenced_data_file", ["null", "string"])),
        *((144, "content_offset", ["null", "long"]), (145, "content_size_in_bytes", ["null", "long"])),
    )
    return record(
        "manifest_entry", (0, "status", "int"), (3, "sequence_number", ["null", "long"]), (2, "data_file", file)
    )


LIST_SCHEMA = record(
    "manifest_file",
    *((500, "manifest_path", "string"), (501, "manifest_length", "long"), (502, "partition_spec_id", "int")),
    *((517, "content", "int"), (515, "sequence_number", "long"), (516, "min_sequence_number", "long")),
    *((504 + i, f"{kind}_files_count", "int") for i, kind in enumerate(["added", "existing", "deleted"])),
    *((512 + i, f"{kind}_rows_count", "long") for i, kind in enumerate(["added", "existing", "deleted"])),
    (503, "added_snapshot_id", "long"),
)


def avro(schema, records, codec):
    """fastavro encodes the records. It would need further packages for some codecs."""

    def encoded(type, *values):
        out = io.BytesIO()
        for value in values:
            fastavro.schemaless_writer(out, type, value)
        return out.getvalue()

    plain, sync = encoded(fastavro.parse_schema(schema), *records), uuid.uuid4().bytes
    packed = {
        "deflate": zlib.compress(plain, wbits=-15),
        "zstandard": pa.compress(plain, "zstd", asbytes=True),
        "snappy": pa.compress(plain, "snappy", asbytes=True) + struct.pack(">I", zlib.crc32(plain)),
    }.get(codec, plain)
    header = encoded({"type": "map", "values": "string"}, {"avro.schema": json.dumps(schema), "avro.codec": codec})
    return b"Obj\1" + header + sync + encoded("long", len(records)) + encoded("bytes", packed) + sync


class Handmade:
    """Columns have IDs from 1. Spec 0 has no partitions, and spec 1 those of `partitions`: Avro's types by column."""

    def __init__(self, columns, partitions=None, codec="deflate"):
        self.fields = [
            {"id": id, "name": name, "type": type, "required": False}
            for id, (name, type) in enumerate(columns.items(), 1)
        ]
        self.by_name = {field["name"]: field for field in self.fields}
        self.partitions, self.codec = partitions or {}, codec
        self.folder = f"s3://lake/in/{uuid.uuid4()}"
        self.numbers = itertools.count()
        self.manifests = []
        self.sequence = 0

    def store(self, name, content):
        return put(f"{self.folder}/{name.format(next(self.numbers))}", content)

    def file(self, content, table, ids, partition, **options):
        schema = pa.schema(
            field.with_metadata({"PARQUET:field_id": str(id)}) for field, id in zip(table.schema, ids, strict=True)
        )
        out = io.BytesIO()
        pq.write_table(table.cast(schema), out, **{"row_group_size": 1000} | options)
        return {
            "content": content,
            "file_path": self.store("data/{:04}.parquet", out.getvalue()),
            "file_format": "PARQUET",
            "partition": {f"p{i}": value for i, value in enumerate(partition)},
            "record_count": len(table),
            "file_size_in_bytes": out.tell(),
        }

    def rows(self, columns, partition=(), **options):
        table = pa.table(
            {name: pa.array(values, ARROW_TYPES[self.by_name[name]["type"]]) for name, values in columns.items()}
        )
        return self.file(0, table, [self.by_name[name]["id"] for name in columns], partition, **options)

    def equality_deletes(self, columns, partition=()):
        return self.rows(columns, partition) | {
            "content": 2,
            "equality_ids": [self.by_name[name]["id"] for name in columns],
        }

    def position_deletes(self, places, partition=(), has_bounds=False):
        paths, positions = zip(*sorted((file["file_path"], position) for file, position in places), strict=True)
        file = self.file(1, pa.table({"file_path": paths, "pos": positions}), [PATH_ID, POSITION_ID], partition)
        for name, path in [("lower_bounds", paths[0]), ("upper_bounds", paths[-1])] if has_bounds else []:
            file[name] = [{"key": PATH_ID, "value": path.encode()}]
        return file

    def deletion_vectors(self, positions_by_file):
        """All in one Puffin file."""
        content, blobs, entries = b"PFA1", [], []
        for file, positions in positions_by_file:
            bitmap = BitMap(positions)
            bitmap.run_optimize()
            body = b"\xd1\xd3\x39\x64" + struct.pack("<QI", 1, 0) + bitmap.serialize()
            blob = struct.pack(">I", len(body)) + body + struct.pack(">I", zlib.crc32(body))
            blobs.append(
                {"type": "deletion-vector-v1", "fields": [POSITION_ID], "snapshot-id": -1, "sequence-number": -1}
                | {
                    "offset": len(content),
                    "length": len(blob),
                    "properties": {"referenced-data-file": file["file_path"]},
                }
            )
            entries.append(
                file
                | {"content": 1, "file_format": "PUFFIN", "referenced_data_file": file["file_path"]}
                | {"record_count": len(bitmap), "content_offset": len(content), "content_size_in_bytes": len(blob)}
            )
            content += blob
        footer = json.dumps({"blobs": blobs}).encode()
        content += b"PFA1" + footer + struct.pack("<II", len(footer), 0) + b"PFA1"
        place = {"file_path": self.store("data/{:04}.puffin", content), "file_size_in_bytes": len(content)}
        return [entry | place for entry in entries]

    def commit(self, *files):
        """A file with a "sequence_number" is one that a rewrite of manifests has kept."""
        self.sequence += 1
        for content, spec in itertools.product([0, 1], [0, 1]):
            own = [file for file in files if (file["content"] > 0, bool(file["partition"])) == (content, spec)]
            entries = [
                {
                    "status": int("sequence_number" not in file),
                    "sequence_number": file.get("sequence_number"),
                    "data_file": file,
                }
                for file in own
            ]
            if not entries:
                continue
            manifest = avro(entry_schema(self.partitions.values() if spec else []), entries, self.codec)
            added = sum(entry["status"] for entry in entries)
            self.manifests.append(
                {field["name"]: 0 for field in LIST_SCHEMA["fields"]}
                | {"manifest_path": self.store("metadata/m{}.avro", manifest), "manifest_length": len(manifest)}
                | {"partition_spec_id": spec, "content": content, "sequence_number": self.sequence}
                | {"added_files_count": added, "existing_files_count": len(entries) - added}
            )
        return self.publish()

    def publish(self, changes=None, pack=bytes):
        """Returns the location of a new metadata file."""
        sources = [
            {"source-id": self.by_name[name]["id"], "field-id": 1000 + i, "name": f"p{i}", "transform": "identity"}
            for i, name in enumerate(self.partitions)
        ]
        self.manifest_list = self.store("metadata/snap-{}.avro", avro(LIST_SCHEMA, self.manifests, self.codec))
        snapshot = {"snapshot-id": 7, "sequence-number": self.sequence, "timestamp-ms": 0}
        schemas = [list(self.by_name.values()), self.fields]
        metadata = {
            "format-version": 3,
            "location": self.folder,
            "last-column-id": len(self.by_name),
            "current-schema-id": 1,
            "schemas": [{"type": "struct", "schema-id": id, "fields": fields} for id, fields in enumerate(schemas)],
            "partition-specs": [{"spec-id": 0, "fields": []}, {"spec-id": 1, "fields": sources}],
            "current-snapshot-id": 7,
            "snapshots": [snapshot | {"manifest-list": self.manifest_list}],
        }
        return self.store("metadata/v{}.metadata.json", pack(json.dumps(metadata | (changes or {})).encode()))
