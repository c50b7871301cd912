"""Parquet pages that a small node unpacks piece by piece load exactly, or are refused if damaged."""

import hashlib
import random
import uuid

import duckdb
import psutil
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from tests.support.loads import Loads

CLUSTER_OPTIONS = {"workers": 1, "coordinator_memory": "256MB"}
ONE_PAGE = {"use_dictionary": False, "data_page_size": 1 << 30, "write_batch_size": 1 << 30}


@pytest.fixture
def loads(cluster, tmp_path):
    return Loads(cluster, tmp_path)


@pytest.fixture(scope="module")
def columns():
    """Each but the first takes about 3 MB."""
    draw = random.Random(1)

    def with_nulls(make):
        return [None if draw.random() < 0.1 else make() for _ in range(8000)]

    def lists(make, longest):
        return with_nulls(lambda: [draw.choice([None, *[make()] * 9]) for _ in range(draw.randrange(longest))])

    return {
        "id": list(range(8000)),
        "text": with_nulls(lambda: draw.randbytes(draw.randrange(100)).hex() * draw.randrange(9)),
        "long_text": ["ab" * 700_000, draw.randbytes(800_000).hex(), *[""] * 7998],
        "doubles": lists(draw.random, 120),
        "integers": pa.array(lists(lambda: draw.randrange(50), 240), pa.list_(pa.int32())),
        "fixed": pa.array(with_nulls(lambda: uuid.UUID(int=draw.getrandbits(128)).bytes * 25), pa.binary(400)),
    }


@pytest.mark.parametrize("version", ["1.0", "2.0"])
@pytest.mark.parametrize("codec", ["none", "snappy", "zstd", "gzip", "brotli", "lz4"])
def test_every_value_arrives(loads, columns, codec, version):
    options = {"compression": codec, "data_page_version": version, "write_page_checksum": True}
    check_load(loads, columns, **options, **ONE_PAGE, compression_level=1 if codec in ("gzip", "brotli") else None)


@pytest.mark.parametrize(
    ("version", "texts", "integers"),
    [("1.0", "DELTA_LENGTH_BYTE_ARRAY", "DELTA_BINARY_PACKED"), ("2.0", "DELTA_BYTE_ARRAY", "BYTE_STREAM_SPLIT")],
)
def test_every_encoding_arrives(loads, columns, version, texts, integers):
    draw = random.Random(3)

    def lists(bits):
        widths = [draw.choice([0, 5, bits, bits, bits]) for _ in range(8000)]
        values = [[draw.getrandbits(width) - (1 << width >> 1) for _ in range(draw.randrange(300))] for width in widths]
        return pa.array(values, pa.list_(pa.int32() if bits == 32 else pa.int64()))

    encodings = {
        "text": texts,
        "long_text": texts,
        "fixed": "DELTA_BYTE_ARRAY" if version == "1.0" else "BYTE_STREAM_SPLIT",
        "doubles.list.element": "BYTE_STREAM_SPLIT",
    }
    encodings |= {"integers.list.element": integers, "longs.list.element": integers}
    wide = columns | {"integers": lists(32), "longs": lists(64)}
    check_load(loads, wide, column_encoding=encodings, data_page_version=version, **ONE_PAGE)


@pytest.mark.parametrize("version", ["1.0", "2.0"])
def test_large_dictionaries_arrive(loads, version):
    draw = random.Random(4)
    texts = [draw.randbytes(10_000).hex() for _ in range(1500)]
    # After 1,024 of these, the writer finds its dictionary too large, and goes on without.
    some = [draw.choice([None, "", texts[n], texts[n], texts[n], texts[n], texts[n // 2]]) for n in range(1500)]
    columns = {
        "id": range(4500),
        "text": [*texts, *some, *[None] * 1500],
        "few": [*[draw.choice("ab") for _ in range(1500)], *some, *some],
        "fixed": pa.array([text.encode() if text else None for text in some * 3], pa.binary(20_000)),
    }
    check_load(loads, columns, group_rows=1500, data_page_version=version, write_page_checksum=True)


def test_large_pages_of_a_small_dictionary_s_entries_arrive(loads):
    draw = random.Random(6)
    runs = [[draw.choice([None, *range(3)])] * 20 + draw.choices(range(3000), k=700) for _ in range(2500)]
    check_load(loads, {"id": range(2500), "runs": runs}, **ONE_PAGE | {"use_dictionary": True})


def check_load(loads, columns, **options):
    loads.load(loads.parquet(columns, **options))
    expected = [tuple(row.values()) for row in pa.table(columns).to_pylist()]
    assert sorted(loads.cluster.sql(f"FROM {loads.table}")) == expected


def replace_page(path, make):
    """Overwrites the end of the only column's only page with what `make` returns for that column's bytes."""
    column = pq.read_metadata(path).row_group(0).column(0)
    end = column.data_page_offset + column.total_compressed_size
    content = bytearray(path.read_bytes())
    tail = make(content[column.data_page_offset : end])
    content[end - len(tail) : end] = tail
    path.write_bytes(content)


@pytest.mark.parametrize("codec", ["none", "snappy", "zstd", "gzip", "brotli", "lz4"])
def test_damage_is_refused(loads, columns, codec):
    path = loads.parquet({"text": columns["text"]}, compression=codec, write_page_checksum=codec == "none", **ONE_PAGE)
    replace_page(path, lambda _: b"\xff" * 300_000)
    assert "22P04" in loads.refusal(path)


@pytest.mark.parametrize("size", [5000, 3_000_000])
def test_gzip_s_own_checksum_must_match(loads, size):
    path = loads.parquet({"b": [random.Random(5).randbytes(size)]}, compression="gzip", **ONE_PAGE)
    replace_page(path, lambda page: bytes([page[-100] ^ 1]) + page[-99:])
    assert "gzip's checksum" in loads.refusal(path)


def test_snappy_may_repeat_from_far_back(cluster, loads):
    value = random.Random(2).randbytes(3_000_000)
    schema = pa.schema([pa.field("b", pa.binary(), nullable=False)])
    path = loads.parquet(pa.table({"b": [value]}, schema), compression="snappy", write_statistics=False, **ONE_PAGE)
    plain = len(value).to_bytes(4, "little") + value
    packed = pa.compress(plain, "snappy", asbytes=True)
    length, repeated, distance = packed[:4], 64, 2_000_000
    repeat = bytes([(repeated - 1) << 2 | 3]) + distance.to_bytes(4, "little")

    def literal(data):
        return bytes([63 << 2]) + (len(data) - 1).to_bytes(4, "little") + data

    # A literal of one byte takes two, which fills the page to its old length.
    spare = len(packed) - len(length + repeat + literal(plain[:-repeated]))
    page = length + b"".join(b"\0" + bytes([byte]) for byte in plain[:spare]) + literal(plain[spare:-repeated]) + repeat
    assert len(page) == len(packed)
    replace_page(path, lambda _: page)
    loads.load(path)
    assert cluster.sql(f"FROM {loads.table}") == [(value[:-repeated] + value[-repeated - distance : -distance],)]


@pytest.mark.parametrize(("entries", "rows"), [(500, 5000), (3000, 6000)])
def test_duckdb_s_large_dictionary_of_repeated_values(cluster, loads, entries, rows):
    path = loads.folder / "in.parquet"
    values = f"SELECT i AS id, repeat(md5((i % {entries})::TEXT), 600) AS s FROM range({rows}) r(i)"
    duckdb.sql(f"COPY ({values}) TO '{path}' (DICTIONARY_SIZE_LIMIT {entries + 1})")
    assert pq.read_metadata(path).row_group(0).column(1).has_dictionary_page
    loads.load(path)
    right = f"SELECT count(*) FROM {loads.table} WHERE s = repeat(md5((id % {entries})::TEXT), 600)"
    assert cluster.sql(right) == [(rows,)]


def test_a_large_dictionary_whose_repeats_the_footer_hides(cluster, loads):
    values = [random.Random(n).randbytes(200_000) for n in range(200)] * 3
    loads.load(loads.parquet({"b": pa.array(values, pa.binary(200_000))}, write_statistics=False))
    expected = sorted((hashlib.md5(value).hexdigest(),) for value in values)
    assert cluster.sql(f"SELECT md5(b) FROM {loads.table} ORDER BY 1") == expected


@pytest.mark.parametrize("names", ["x", "xy"])
def test_rows_share_a_large_dictionary_s_long_entry(make_cluster, tmp_path, names):
    cluster, path = make_cluster(workers=1, coordinator_memory="512MB"), tmp_path / "traces.parquet"
    text = "CASE WHEN i % 2 = 0 THEN repeat('stack trace ', 10000) ELSE repeat(md5((i % 8000)::TEXT), 150) END"
    rows = f"SELECT {', '.join(f'{text} AS {name}' for name in names)} FROM range(30000) r(i)"
    with duckdb.connect() as writer:
        writer.sql(f"COPY ({rows}) TO '{path}'")
    cluster.load("traces", path)
    assert cluster.sql(f"SELECT sum(strlen({names[-1]})) FROM traces") == [(15000 * (120_000 + 4800),)]


def test_dictionaries_on_the_disk_serve_nulls_lists_and_numbers(loads):
    draw = random.Random(8)
    texts = [None, "", *(draw.randbytes(draw.randrange(40)).hex() for _ in range(150_000))]
    columns = {"id": range(240_000), "numbers": [[draw.getrandbits(60) for _ in range(3)] for _ in range(240_000)]}
    columns["texts"] = [[*draw.choices(texts, k=2), None] if n % 9 else None for n in columns["id"]]
    columns |= {name: [draw.choice(texts) if n % 20_000 > 5000 else None for n in columns["id"]] for name in "ab"}
    check_load(loads, columns, group_rows=120_000, dictionary_pagesize_limit=1 << 30)


def test_several_files_with_dictionaries_of_wide_entries_load_together(make_cluster, tmp_path):
    cluster, paths = make_cluster(workers=1, coordinator_memory="512MB"), [tmp_path / f"{n}.parquet" for n in range(3)]
    for n, path in enumerate(paths):
        duckdb.sql(f"COPY (SELECT repeat(md5((i % 12000 + {n})::TEXT), 150) AS x FROM range(100000) t(i)) TO '{path}'")
    cluster.load("days", *paths)
    assert cluster.sql("SELECT count(*) FROM days") == [(300_000,)]


@pytest.mark.parametrize("categories", [500_000, 700_000, 3_000_000])
def test_a_categorical_column_s_dictionary_is_not_read_again_for_each_chunk(make_cluster, tmp_path, categories):
    cluster, draw = make_cluster(workers=1, coordinator_memory="512MB"), random.Random(7)
    entries = [draw.randbytes(18).hex() for _ in range(categories)]
    numbers = pa.array(draw.choices(range(len(entries)), k=100_000), pa.int32())
    path = tmp_path / "customers.parquet"
    pq.write_table(pa.table({"customer": pa.DictionaryArray.from_arrays(numbers, entries)}), path)
    coordinator = psutil.Process(cluster.nodes("coordinator")[0].pid)
    before = coordinator.io_counters().read_chars
    cluster.load("customers", path)
    # Those rows are about fifty chunks.
    assert coordinator.io_counters().read_chars - before < 20 * path.stat().st_size
    assert cluster.sql("SELECT count(DISTINCT customer) FROM customers") == [(len(numbers.unique()),)]
