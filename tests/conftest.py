import contextlib

import pytest

from tests.differential.postgres import postgres_server
from tests.support.cluster import Cluster

open_clusters = []


@contextlib.contextmanager
def reported(cluster):
    """While the cluster is open, a failing test shows the ends of its logs."""
    open_clusters.append(cluster)
    try:
        yield cluster
    finally:
        open_clusters.remove(cluster)
        cluster.close()


@pytest.fixture(scope="module")
def cluster(request):
    """One running cluster for a module's tests. The module's CLUSTER_OPTIONS, if any, are the flags of `varve up`."""
    with reported(Cluster(**getattr(request.module, "CLUSTER_OPTIONS", {}))) as shared:
        yield shared.up()


@pytest.fixture(scope="module")
def without_reuse():
    """For modules whose queries must really scan. It holds for connections that give no options of their own."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("PGOPTIONS", "-c result_reuse=off")
        yield


@pytest.fixture(scope="module")
def postgres_dsn():
    """One running PostgreSQL for a module's tests."""
    with postgres_server() as dsn:
        yield dsn


@pytest.fixture
def make_cluster():
    """make_cluster(workers=4, retention="2s") starts a cluster that ends with the test."""
    with contextlib.ExitStack() as stack:

        def make(*, start=True, **options):
            made = stack.enter_context(reported(Cluster(**options)))
            return made.up() if start else made

        yield make


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport():
    report = yield
    if report.failed:
        report.sections += [("node logs", cluster.log_tails()) for cluster in open_clusters]
    return report
