"""A load reads every object that it should, as one content each, and nothing replaces what an export wrote."""

import contextlib
import re
import threading
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import unquote

import psycopg
import pytest

from tests.conftest import reported
from tests.support.bucket import Bucket
from tests.support.cluster import Cluster, wait_until
from tests.support.intercepted_lake import InterceptedLake, failure
from tests.support.sessions import rows, sqlstate

CLUSTER_OPTIONS = {"workers": 1}
LARGE_RESULT = "SELECT {}, md5(i::TEXT) AS h FROM range(600000) r(i)"  # More than one part of an upload.


@pytest.fixture(scope="module")
def site(cluster):
    with contextlib.closing(InterceptedLake(cluster)) as lake, reported(Cluster(**lake.cluster_options())) as served:
        yield lake, served.up()


@pytest.fixture
def lake(site):
    yield site[0]
    site[0].intercept = lambda request: None


@pytest.fixture
def db(site):
    with site[1].connect() as connection:
        connection.execute("CREATE OR REPLACE TABLE t (n BIGINT)")
        yield connection


@pytest.fixture(scope="module")
def narrow(site):
    folders = ",".join(f"s3://lake/narrow/{folder}" for folder in ["day=1", "2026", "data"])
    options = {"store": "s3://intercepted/narrow", "copy_from": folders, "workers": 1}
    with reported(Cluster(**site[0].cluster_options() | options)) as cluster:
        yield cluster.up()


def digits(digit, megabytes):
    return "n\n" + (str(digit) * 15 + "\n") * (megabytes << 16)


def without_listed_etags(lake, request):
    if "list-type" not in request.path:
        return None
    status, headers, body = lake.forward(request)
    return status, headers, re.sub(rb"<ETag>.*?</ETag>", b"", body)


KEYS = ["y=1/a.csv", "y=1/m=1/a.csv", "y=1/m=2/d=1/a.csv", "eu/y=1/a.csv", "eu/de/y=1/m=2/d=1/ü.csv", "y=2/a.csv"]


@pytest.mark.parametrize(
    ("pattern", "matches"),
    [
        ("**/y=1/**/*.csv", [0, 1, 2, 3, 4]),
        ("**/y=1/**", [0, 1, 2, 3, 4]),
        ("**/**/**/?.csv", [0, 1, 2, 3, 4, 5]),
        ("**/m=2/**/?.csv", [2, 4]),
        ("y=?/*", [0, 5]),
        ("*/*/a.csv", [1, 3]),
    ],
)
def test_a_pattern_loads_all_that_it_matches(lake, db, pattern, matches):
    for number, key in enumerate(KEYS):
        lake.put("patterns/" + key, f"n\n{number}\n")
    db.execute(f"COPY t FROM 's3://lake/patterns/{pattern}'")
    assert rows(db, "t") == [(number,) for number in matches]


LOGS = ["_delta_log/00000000000000000000.json", ".hoodie/hoodie.properties", "metadata/v1.metadata.json"]


@pytest.mark.parametrize("log", LOGS)
@pytest.mark.parametrize("pattern", ["**/*.csv", "t/**/*.csv", "t/d*/*/*", "t/data/k=1/*", "t/data/k=1/a.csv"])
def test_copy_refuses_the_files_of_a_table_format(lake, db, log, pattern):
    folder = f"formats-{LOGS.index(log)}"
    for key in ["t/data/k=1/a.csv", "t2/data/a.csv", "t/" + log]:
        lake.put(f"{folder}/{key}", "n\n1\n")
    assert sqlstate(db, f"COPY t FROM 's3://lake/{folder}/{pattern}'") == "0A000"
    db.execute(f"COPY t FROM 's3://lake/{folder}/t?/**'")
    assert rows(db, "t") == [(1,)]


@pytest.mark.parametrize("log", LOGS)
def test_varve_load_refuses_the_files_of_a_table_format(loads, log):
    file = loads.csv("n / 1", "t/data/k=1/a.csv")
    loads.file("t/" + log, "{}")
    for named in (file, file.parent, loads.folder):
        assert "deleted rows" in loads.refusal(named)
    loads.load(loads.csv("n / 1", "t2/data/a.csv"))


@pytest.mark.parametrize(
    ("earlier", "log", "file"),
    [
        ("metadata/{}-m0.avro", "metadata/v9.metadata.json", "data/a.csv"),
        ("metadata/{}-m0.avro", "metadata/snap-1-1-f.avro", "k=1/a.csv"),
        (".hoodie/.aux/.hoodie/{}", ".hoodie/hoodie.properties", "k=1/a.csv"),
    ],
)
def test_a_table_s_log_is_found_behind_any_number_of_keys(lake, db, tmp_path, earlier, log, file):
    folder = tmp_path.name
    with ThreadPoolExecutor(8) as pool:
        list(
            pool.map(lambda key: lake.put(f"{folder}/{key}", "n\n1\n"), [*map(earlier.format, range(1001)), log, file])
        )
    assert sqlstate(db, f"COPY t FROM 's3://lake/{folder}/{file}'") == "0A000"


def test_a_log_above_the_allowed_folder_counts_if_the_store_shows_it(lake, make_cluster):
    for key in ["data/a.csv", "metadata/v1.metadata.json"]:
        lake.put("above/" + key, "n\n1\n")
    options = {"store": "s3://intercepted/inside", "copy_from": "s3://lake/above/data", "workers": 1}
    with make_cluster(**lake.cluster_options() | options).connect() as db:
        db.execute("CREATE TABLE t (n INT)")
        assert sqlstate(db, "COPY t FROM 's3://lake/above/data/*'") == "0A000"
        lake.intercept = lambda request: (
            None if "above/data/" in unquote(request.path) else failure(403, "AccessDenied")
        )
        assert db.execute("COPY t FROM 's3://lake/above/data/*'").rowcount == 1


UUID = "5b6c1f0e-93a4-4d0b-8c57-0e2f6a7d9b31"


@pytest.mark.parametrize(
    ("log", "file"),
    [
        ("_delta_log/0.json", f"day=1/part-00000-{UUID}.c000.snappy.parquet"),
        (".hoodie/hoodie.properties", f"2026/01/{UUID}-0_1-22-333_20260131000000.parquet"),
        ("metadata/v1.metadata.json", f"data/day=1/{UUID}.parquet"),
        ("metadata/v1.metadata.json", f"data/0110/1010/00000-3-{UUID}-0-00001.parquet"),
        ("_delta_log/0.json", "day=1/adopted.parquet"),
        ("_delta_log/0.json", "day=1/000000_0"),
        ("metadata/v1.metadata.json", "data/adopted.parquet"),
        (None, f"2026/part-00000-{UUID}.c000.snappy.parquet"),
        (None, f"data/sales/day=1/part-00000-{UUID}.c000.snappy.parquet"),
        (None, "2026/plain.parquet"),
        (None, "day=1/plain.csv"),
    ],
)
def test_keys_that_cannot_see_a_log_go_by_the_files_paths(lake, narrow, log, file):
    key, options = "narrow/" + file, "" if "." in file else "(FORMAT parquet)"
    with narrow.connect() as db:
        db.execute("CREATE OR REPLACE TABLE t (n INT)")
        with db.cursor().copy("COPY (SELECT 1 AS n) TO STDOUT (FORMAT parquet)") as copy:
            parquet = b"".join(copy)
        lake.put(key, b"n\n1\n" if file.endswith(".csv") else parquet)
        if log:
            lake.put("narrow/" + log, "{}")
        allowed = f"narrow/{file.split('/')[0]}/"
        lake.intercept = lambda request: None if allowed in unquote(request.path) else failure(403, "AccessDenied")
        load = f"COPY t FROM 's3://lake/{key}' {options}"
        assert sqlstate(db, load) == "0A000" if log else db.execute(load).rowcount == 1


@pytest.mark.parametrize("folder", ["alike/", "sales_"])
def test_files_that_are_only_named_like_a_database_s_are_loaded_and_exported(cluster, lake, db, folder):
    db.execute("CREATE OR REPLACE TABLE named WITH (file_rows = 1, auto_compact = false) AS FROM range(2)")
    [(exported,), _] = db.execute("SELECT object_key FROM sys.files LIMIT 2")
    own = {key.removeprefix("database/") for key in Bucket(cluster, "intercepted").list("database/")}
    keys = own - {exported} | {"copied-from", "database-id", "backup/complete"}
    for key in keys:
        lake.put(folder + key, "1\n")
    assert db.execute(f"COPY t FROM 's3://lake/{folder}**' (FORMAT csv)").rowcount == len(keys)
    db.execute(f"COPY (SELECT 1 AS n) TO 's3://lake/{folder}{exported}'")
    assert db.execute(f"COPY t FROM 's3://lake/{folder}{exported}'").rowcount == 1


def test_a_wildcard_tells_of_the_hidden_files_that_it_passes_over(lake, db):
    for key in ["a.csv", "_late/b.csv", "_late/c.csv", "_SUCCESS", "_temporary/0/d.csv"]:
        lake.put("hidden/" + key, "n\n1\n")
    notices = []
    db.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    assert db.execute("COPY t FROM 's3://lake/hidden/**'").rowcount == 1
    assert "hidden/_late/b.csv and 1 more are left out" in "".join(notices)
    with pytest.raises(psycopg.errors.UndefinedFile, match=r"b\.csv is left out"):
        db.execute("COPY t FROM 's3://lake/hidden/*/b.csv'")
    assert db.execute("COPY t FROM 's3://lake/hidden/_late/*'").rowcount == 2


def test_an_export_s_markers_are_found_among_like_names(lake, db):
    for key in [*(f"_S{n:03}.csv" for n in range(101)), "_STARTED", "part-000000.csv"]:
        lake.put("crowded/" + key, "n\n1\n")
    assert sqlstate(db, "COPY t FROM 's3://lake/crowded/part-*'") == "55000"


def test_an_export_that_starts_during_the_listing_is_noticed(lake, db):
    def start_export(request):
        if "prefix=meanwhile/part-" in unquote(request.path):
            lake.put("meanwhile/_STARTED", "1")
            lake.put("meanwhile/part-000000.csv", "n\n1\n")

    lake.intercept = start_export
    assert sqlstate(db, "COPY t FROM 's3://lake/meanwhile/part-*'") == "55000"


def test_a_partition_that_sorts_before_the_markers_and_came_during_the_listing_is_loaded(lake, db):
    def add_a_partition_after_its_page(request):
        if "prefix=pages/" not in unquote(request.path).replace("?", "&").split("&"):
            return None
        reply = lake.forward(request)
        lake.intercept = lambda request: None
        lake.put("pages/K=2/part-000001.csv", "n\n2\n")
        return reply

    for key in ["K=1/part-000000.csv", "_STARTED", "_SUCCESS"]:
        lake.put("pages/" + key, "n\n1\n")
    lake.intercept = add_a_partition_after_its_page
    assert db.execute("COPY t FROM 's3://lake/pages/**'").rowcount == 2


def test_a_repeat_that_exports_its_rows_is_told_of_the_commit(lake, db):
    request = "SET request_id = 'exports'; INSERT INTO t VALUES (1); COPY t TO 's3://lake/repeated/'"
    db.execute(request)
    assert sqlstate(db, request) == "25V01"


@pytest.mark.parametrize("lists_etags", [True, False])
def test_a_repeat_with_other_content_of_equal_size_is_refused(lake, db, lists_etags):
    if not lists_etags:
        lake.intercept = lambda request: without_listed_etags(lake, request)
    load = f"SET request_id = 'equal-size-{lists_etags}'; COPY t FROM 's3://lake/repeated.csv'"
    lake.put("repeated.csv", digits(1, 33))
    db.execute(load)
    db.execute(load)
    lake.put("repeated.csv", digits(2, 33))
    assert sqlstate(db, load) == "22023"
    assert rows(db, "(SELECT count(*) FROM t)") == [(33 << 16,)]


@pytest.mark.parametrize("megabytes", [9, 33])
def test_an_object_that_is_replaced_meanwhile_is_not_loaded(lake, db, megabytes):
    lake.put("replaced.csv", digits(1, megabytes))
    first_is_read = threading.Event()

    def replace_after_the_first_range(request):
        if "Range" not in request.headers:
            return None
        if not request.headers["Range"].startswith("bytes=0-") or first_is_read.is_set():
            first_is_read.wait(60)
            return None
        reply = lake.forward(request)
        lake.put("replaced.csv", digits(2, megabytes))
        first_is_read.set()
        return reply

    lake.intercept = replace_after_the_first_range
    with pytest.raises(psycopg.errors.IoError, match=r"replaced\.csv changed"):
        db.execute("COPY t FROM 's3://lake/replaced.csv'")
    assert rows(db, "t") == []


@pytest.mark.parametrize("query", ["SELECT {}", LARGE_RESULT])
def test_of_two_exports_to_one_file_one_succeeds(site, lake, query):
    key = f"rivals-{len(query)}.csv"
    both_have_looked = threading.Barrier(2, timeout=60)

    def list_together(request):
        if "list-type" not in request.path:
            return None
        reply = lake.forward(request)
        both_have_looked.wait()
        lake.intercept = lambda request: None
        return reply

    def export(value):
        try:
            site[1].sql(f"COPY ({query.format(value)}) TO 's3://lake/{key}' (FORMAT csv)")
        except psycopg.Error as error:
            return error.sqlstate
        return "done"

    lake.intercept = list_together
    with ThreadPoolExecutor(2) as pool:
        outcomes = list(pool.map(export, [0, 1]))
    assert sorted(outcomes) == ["58P02", "done"]
    assert lake.bucket.request("GET", key).startswith(str(outcomes.index("done")).encode())


@pytest.mark.parametrize("query", ["SELECT {}", LARGE_RESULT])
def test_an_export_knows_its_own_file_after_a_lost_reply(lake, db, query):
    lost = []

    def lose_the_first_reply(request):
        makes_the_object = "?" not in request.path if request.method == "PUT" else "?uploadId" in request.path
        if lost or not makes_the_object or "partNumber" in request.path:
            return None
        lost.append(lake.forward(request)[0])
        return failure(500, "InternalError")

    lake.intercept = lose_the_first_reply
    db.execute(f"COPY ({query.format(7)}) TO 's3://lake/lost-{len(query)}.csv' (FORMAT csv)")
    assert lost == [200]
    assert lake.bucket.request("GET", f"lost-{len(query)}.csv").startswith(b"7")


@pytest.mark.parametrize(
    ("query", "late"), [("SELECT {}", "part-000000.csv"), (LARGE_RESULT, "part-000000.csv"), ("SELECT {}", "_SUCCESS")]
)
def test_a_late_write_of_a_failed_export_changes_nothing(lake, db, query, late):
    folder, held = f"late-{len(query)}-{len(late)}/", []

    def hold_then_refuse(request):
        makes_the_object = "?" not in request.path if request.method == "PUT" else "?uploadId" in request.path
        if late not in request.path or not makes_the_object or request.method == "DELETE":
            return None
        held.append(request)
        return failure(500, "InternalError") if len(held) == 1 else failure(403, "AccessDenied")

    lake.intercept = hold_then_refuse
    assert sqlstate(db, f"COPY ({query.format(1)}) TO 's3://lake/{folder}' (FORMAT csv)") == "58030"
    wait_until(lambda: not lake.bucket.list(folder), "an empty folder", 30)
    lake.intercept = lambda request: None
    if late == "_SUCCESS":
        lake.forward(held[0])
        assert lake.bucket.list(folder) == []
    db.execute(f"COPY (SELECT 2) TO 's3://lake/{folder}' (FORMAT csv)")
    lake.forward(held[0])
    assert lake.bucket.request("GET", folder + "part-000000.csv") == b"2\n"


def test_an_export_that_an_outage_failed_is_removed_afterwards(lake, db):
    refused = []

    def fail_from_the_part_on(request):
        if not refused and "part-" not in request.path:
            return None
        refused.append(request)
        return failure(403, "AccessDenied")

    lake.intercept = fail_from_the_part_on
    assert sqlstate(db, "COPY (SELECT 1) TO 's3://lake/outage/'") == "58030"
    wait_until(lambda: len(refused) > 1, "an attempt to clean up")
    assert lake.bucket.list("outage/") == ["outage/_STARTED"]
    lake.intercept = lambda request: None
    wait_until(lambda: not lake.bucket.list("outage/"), "an empty folder", 30)
    db.execute("COPY (SELECT 1) TO 's3://lake/outage/'")


def fail_an_export_at_its_second_part(lake, db, folder, on_delete):
    def intercept(request):
        if "?delete" in request.path:
            return on_delete(request)
        if "k%3D1" not in request.path or "uploadId" not in request.path or request.method == "DELETE":
            return None
        wait_until(lambda: lake.bucket.list(folder + "k=0"), "the first part")
        return failure(403, "AccessDenied")

    lake.intercept = intercept
    export = f"COPY (SELECT range AS n, range AS k FROM range(2)) TO 's3://lake/{folder}' (PARTITION_BY (k))"
    assert sqlstate(db, export) == "58030"
    wait_until(lambda: not lake.bucket.list(folder), "an empty folder", 30)
    lake.intercept = lambda request: None
    return export


def test_no_export_takes_a_folder_that_a_delete_may_still_reach(lake, db):
    held = []

    def hold_the_first(request):
        if held or b"k=0" not in request.body:
            return None
        held.append(request)
        return failure(504, "GatewayTimeout")

    assert sqlstate(db, fail_an_export_at_its_second_part(lake, db, "late-delete/", hold_the_first)) == "58P02"
    assert held


def test_a_name_that_the_store_refuses_even_to_delete_holds_up_nothing(lake, db):
    def refuse_the_name(request):
        lake.forward(request)
        refused = re.findall("<Key>([^<]*k=1[^<]*)</Key>", request.body.decode())
        errors = "".join(f"<Error><Key>{key}</Key><Code>XMinioInvalidObjectName</Code></Error>" for key in refused)
        return 200, [], f"<DeleteResult>{errors}</DeleteResult>".encode()

    assert db.execute(fail_an_export_at_its_second_part(lake, db, "bad-name/", refuse_the_name)).rowcount == 2


def test_the_folder_that_duckdb_writes_for_null(loads):
    loads.csv("n / 1", "k=NULL/a.csv")
    loads.csv("n / 2", "k=5/a.csv")
    loads.load(loads.folder)
    assert (loads.texts(), loads.types()) == (["1|NULL", "2|5"], ["BIGINT", "BIGINT"])


def test_an_export_knows_its_own_object_after_a_lost_reply(lake, db):
    lost = []

    def store_and_hang_up(request):
        if request.method == "PUT" and request.path not in lost:
            lost.append(request.path)
            lake.forward(request)
            raise ConnectionResetError

    lake.intercept = store_and_hang_up
    db.execute("COPY (SELECT 1) TO 's3://lake/unanswered.csv'")
    assert lake.bucket.list("unanswered") == ["unanswered.csv"]


def test_a_late_claim_does_not_block_a_folder(lake, db):
    held = []

    def hold_the_first_claim(request):
        if request.method == "PUT" and not held:
            held.append(request)
            return failure(500, "InternalError")
        answer = lake.forward(request)
        if request.method == "POST" and b"_STARTED" in request.body and len(held) == 1:
            held.append(lake.forward(held[0]))
        return answer

    lake.intercept = hold_the_first_claim
    assert sqlstate(db, "COPY (SELECT error('no ' || range) FROM range(2)) TO 's3://lake/late-claim/'") != "58P02"
    assert held[1][0] == 200
    wait_until(lambda: not lake.bucket.list("late-claim/"), "an empty folder", 30)


@pytest.mark.parametrize(("status", "has_rival"), [(409, False), (200, False), (409, True)])
def test_an_export_begins_a_new_upload_after_a_conflict(lake, db, status, has_rival):
    key, spoiled = f"conflict-{status}-{has_rival}.csv", []

    def spoil_the_first_upload(request):
        if request.method != "POST" or "?uploadId" not in request.path or spoiled not in ([], [request.path]):
            return None
        spoiled[:] = [request.path]
        if has_rival:
            lake.put(key, "8")
        return failure(status, "ConditionalRequestConflict")

    lake.intercept = spoil_the_first_upload
    with pytest.raises(psycopg.errors.DuplicateFile) if has_rival else contextlib.nullcontext():
        db.execute(f"COPY ({LARGE_RESULT.format(7)}) TO 's3://lake/{key}' (FORMAT csv)")
    assert spoiled
    assert lake.bucket.request("GET", key).startswith(b"8" if has_rival else b"7")


def test_an_archived_object_is_named_as_such(lake, db):
    lake.put("cold.csv", "n\n1\n")
    lake.intercept = lambda request: failure(403, "InvalidObjectState") if "Range" in request.headers else None
    with pytest.raises(psycopg.errors.IoError, match=r"has archived the object.*cold\.csv"):
        db.execute("COPY t FROM 's3://lake/cold.csv'")


def test_a_key_for_which_a_whole_request_is_denied_holds_up_no_other(lake, make_cluster):
    options = {"store": "s3://lake/denied", "retention": "1s", "gc_interval": "1s", "workers": 1}
    database = make_cluster(**lake.cluster_options() | options)
    database.sql("CREATE TABLE a WITH (file_rows = 10) AS FROM range(200)")
    guarded = lake.bucket.list("denied/data/")[7]

    def deny_all(request):
        return failure(403, "AccessDenied") if "?delete" in request.path and guarded.encode() in request.body else None

    lake.intercept = deny_all
    database.sql("DROP TABLE a")
    wait_until(lambda: lake.bucket.list("denied/data/") == [guarded], "the other files to go", 30)
    lake.intercept = lambda request: None
    wait_until(lambda: not lake.bucket.list("denied/data/"), "the sweep to take the last", 60)


def test_a_key_that_cannot_be_deleted_holds_up_no_other(lake, make_cluster):
    options = {"store": "s3://lake/collected", "retention": "1s", "gc_interval": "1s", "workers": 1}
    database = make_cluster(**lake.cluster_options() | options)
    database.sql("CREATE TABLE a AS SELECT 1 AS x")
    [guarded], refused = lake.bucket.list("collected/data/"), threading.Event()

    def refuse_one(request):
        if "?delete" not in request.path or guarded.encode() not in request.body:
            return None
        for key in set(re.findall("<Key>(.*?)</Key>", request.body.decode())) - {guarded}:
            lake.bucket.request("DELETE", key)
        refused.set()
        error = f"<Error><Key>{guarded}</Key><Code>AccessDenied</Code></Error>"
        return 200, [], f"<DeleteResult>{error}</DeleteResult>".encode()

    lake.intercept = refuse_one
    database.sql("DROP TABLE a")
    assert refused.wait(60)
    database.sql("CREATE TABLE b WITH (file_rows = 10) AS FROM range(50)")
    database.sql("DROP TABLE b")
    wait_until(lambda: lake.bucket.list("collected/data/") == [guarded], "the later files to go", 30)
    lake.intercept = lambda request: None
    wait_until(lambda: not lake.bucket.list("collected/data/"), "the sweep to take the first", 60)


@pytest.mark.parametrize("columns", ["", ", columns => {'n': 'int'}"], ids=["coordinator", "worker"])
@pytest.mark.parametrize("is_deleted", [False, True])
def test_a_query_fails_if_an_object_changes_after_its_listing(lake, db, columns, is_deleted):
    key = f"in-place/{len(columns)}-{is_deleted}.csv"
    lake.put(key, "n\n1\n")

    def change_first(request):
        if unquote(request.path) == f"/lake/{key}":
            lake.bucket.delete(key) if is_deleted else lake.put(key, "n\n2\n")

    lake.intercept = change_first
    assert sqlstate(db, f"SELECT sum(n) FROM read_csv('s3://lake/{key}'{columns})") == "55000"


def test_a_query_sees_no_object_that_arrives_after_its_listing(lake, db):
    lake.put("arriving/a.csv", "n\n1\n")
    lake.intercept = lambda request: lake.put("arriving/b.csv", "n\n2\n") if request.path.endswith("/a.csv") else None
    twice = "SELECT n FROM read_csv('s3://lake/arriving/') UNION ALL SELECT n FROM read_csv('s3://lake/arriving/')"
    assert db.execute(f"INSERT INTO t {twice}").rowcount == 2
    lake.intercept = lambda request: None
    assert len(db.execute(twice).fetchall()) == 4
