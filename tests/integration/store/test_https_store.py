"""A store behind HTTPS."""

import contextlib
import resource
import threading
from concurrent.futures import ThreadPoolExecutor

import psutil
import pytest

from tests.support.bucket import Bucket
from tests.support.cluster import CommandError
from tests.support.tls_proxy import make_certificate, tls_proxy

CLUSTER_OPTIONS = {"workers": 1}
# About as many as a host trusts.
OTHER_CERTIFICATES = 200


@pytest.fixture(scope="module")
def others(tmp_path_factory):
    folder = tmp_path_factory.mktemp("others")
    return "".join(make_certificate(folder, f"other{i}").read_text() for i in range(OTHER_CERTIFICATES))


@pytest.fixture
def over_https(cluster, make_cluster, others, tmp_path):
    with contextlib.ExitStack() as stack:

        def start(*, trusted=True, address="127.0.0.1", **options):
            certificate = make_certificate(tmp_path, "store", address)
            (tmp_path / "trusted.pem").write_text(others + certificate.read_text() * trusted)
            place = Bucket(cluster, "tls").cluster_options(tmp_path.name)
            place["store_endpoint"] = stack.enter_context(tls_proxy(cluster.node("store").address, certificate))
            place["env"] |= {"SSL_CERT_FILE": str(tmp_path / "trusted.pem")}
            made = make_cluster(start=False, workers=1, **place, **options)
            stack.callback(made.close)
            return made.up()

        yield start


@pytest.mark.parametrize("fault", [{"trusted": False}, {"address": "127.0.0.2"}])
def test_another_s_certificate_is_refused(over_https, fault):
    with pytest.raises(CommandError, match="cannot trust the object store"):
        over_https(**fault)


def test_connections_share_the_certificates(over_https):
    own = over_https(coordinator_memory="256MB", copy_from="s3://lake", copy_to="s3://lake")
    own.sql("CREATE TABLE t (n INT) WITH (auto_compact = false)")
    for n in range(40):
        own.sql(f"COPY (SELECT {n} AS n) TO 's3://lake/in/{n}.csv'")
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(own.sql, ["COPY t FROM 's3://lake/in/*.csv'"] * 32))
    assert own.sql("SELECT count(*) FROM t") == [(32 * 40,)]
    memory = psutil.Process(own.node("coordinator-0").pid).memory_info()
    assert memory.rss - memory.shared < 256 << 20


@pytest.mark.parametrize("spare", [3, 5])
def test_a_lack_of_descriptors_passes(over_https, spare):
    own = over_https()
    own.sql("CREATE TABLE t WITH (file_rows = 2000, auto_compact = false) AS SELECT range AS i FROM range(100000)")
    own.sql("CREATE TABLE linked AS FROM range(100000)")
    own.empty_caches()
    own.sql("SELECT sum(range % 7) FROM linked")
    [worker] = own.nodes("worker")
    limit = resource.prlimit(worker.pid, resource.RLIMIT_NOFILE)
    resource.prlimit(worker.pid, resource.RLIMIT_NOFILE, (psutil.Process(worker.pid).num_fds() + spare, limit[1]))
    lift = threading.Timer(2, resource.prlimit, [worker.pid, resource.RLIMIT_NOFILE, limit])
    lift.start()
    try:
        assert own.sql("SELECT count(*) FROM t WHERE i % 2 = 0") == [(50000,)]
    finally:
        lift.join()
