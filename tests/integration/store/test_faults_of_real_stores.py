"""The store fails as MinIO has been seen to, and each fault is told from the others."""

import contextlib

import psycopg
import pytest

from tests.support.intercepted_lake import InterceptedLake, failure
from tests.support.sessions import answer, sqlstate

CLUSTER_OPTIONS = {"workers": 1}
SMALL_RESULT = "SELECT 1"
LARGE_RESULT = "SELECT i, md5(i::TEXT) AS h FROM range(600000) r(i)"  # It takes more than one part of an upload.


@pytest.fixture
def lake(cluster):
    with contextlib.closing(InterceptedLake(cluster)) as lake:
        yield lake


@pytest.fixture
def prefix(tmp_path):
    return tmp_path.name


@pytest.fixture
def served(lake, prefix, make_cluster):
    return make_cluster(workers=1, **lake.cluster_options() | {"store": f"s3://lake/{prefix}"})


def makes_an_object(request, name):
    is_last_step = "uploadId" in request.path if request.method == "POST" else "?" not in request.path
    return request.method != "GET" and name in request.path and is_last_step


@pytest.mark.parametrize("result", [SMALL_RESULT, LARGE_RESULT], ids=["small", "large"])
@pytest.mark.parametrize(
    ("refusal", "code"), [(failure(507, "InsufficientStorage"), "53100"), (failure(403, "AccessDenied"), "58030")]
)
def test_an_export_is_in_doubt_just_if_an_attempt_went_unheard(lake, served, prefix, result, refusal, code):
    export = f"COPY ({result}) TO 's3://lake/out/{prefix}.csv'"
    with served.connect() as db:
        lake.intercept = lambda request: refusal if makes_an_object(request, ".csv") else None
        assert sqlstate(db, export) == code
        assert not lake.bucket.list(f"out/{prefix}")

        def store_unheard(request):
            if not makes_an_object(request, ".csv"):
                return None
            lake.forward(request)
            lake.intercept = lambda request: refusal if makes_an_object(request, ".csv") else None
            return failure(500, "InternalError")

        lake.intercept = store_unheard
        assert sqlstate(db, export) == "40003"
        assert lake.bucket.list(f"out/{prefix}")


def test_an_upload_whose_parts_the_store_has_lost_begins_again(lake, served):
    spoiled = []

    def forget_the_first_upload(request):
        if request.method == "POST" and "uploadId" in request.path and spoiled in ([], [request.path]):
            spoiled[:] = [request.path]
            return failure(400, "InvalidPart")

    lake.intercept = forget_the_first_upload
    served.sql("CREATE TABLE t AS SELECT hash(range) AS h FROM range(3000000)")
    assert spoiled
    served.empty_caches()
    assert served.sql("SELECT count(DISTINCT h) FROM t") == [(3_000_000,)]


@pytest.mark.parametrize("column", ["object_key", "mask_key"])
@pytest.mark.parametrize("share", [0, 0.5])
def test_a_file_that_is_cut_short_is_called_damaged(lake, served, prefix, column, share):
    served.sql("CREATE TABLE t WITH (auto_compact = false) AS SELECT hash(range) AS h FROM range(300000)")
    served.sql("SET masks = always; DELETE FROM t WHERE h % 100 = 0")
    [(key,)] = served.sql(f"SELECT {column} FROM sys.files")
    content = lake.bucket.request("GET", f"{prefix}/{key}")
    lake.put(f"{prefix}/{key}", content[: int(len(content) * share)])
    served.empty_caches()
    with pytest.raises(psycopg.errors.DataCorrupted, match=key):
        served.sql("SELECT sum(h) FROM t")


@pytest.mark.xfail(strict=True, raises=psycopg.OperationalError, reason="bug 7091")
def test_a_summary_that_the_store_keeps_failing_to_read_is_given_up(lake, served):
    served.sql("CREATE TABLE sales AS SELECT range // 10000 AS day, 1 AS amount FROM range(1000000)")
    served.sql("CREATE SUMMARY daily AS SELECT sum(amount) FROM sales GROUP BY day")
    served.sql("OPTIMIZE sales")
    [([key],)] = served.sql("SELECT object_keys FROM sys.derived")
    lake.intercept = lambda request: failure(503, "SlowDownRead") if request.path.endswith(key) else None
    served.empty_caches()
    with served.connect(options="-c statement_timeout=45s") as db:
        assert answer(db, "SELECT sum(amount) FROM sales WHERE day % 2 = 0") == [(500_000,)]
