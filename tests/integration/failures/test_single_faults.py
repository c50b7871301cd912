"""The single-fault benchmarks at a small scale. They raise on a wrong answer; their timings are not judged here."""

import random

import pytest

from bench.faults import metadata, retention, scans


@pytest.mark.parametrize("fault", scans.FAULTS)
def test_a_scan_with_stolen_files_stays_exact(make_cluster, fault):
    scan = scans.Scan(make_cluster(workers=3, worker_threads=1), files=500, effort=20_000)
    run = scans.run_with_stolen_files(scan, 3, fault, random.Random(1), span=0)
    assert run.stolen > 0


def test_no_acknowledged_write_is_lost_with_replicas_or_their_disks(make_cluster):
    traffic = metadata.Traffic(make_cluster(coordinators=2), seconds=1)
    metadata.one_replica_down(traffic)
    metadata.all_disks_emptied(traffic)
    metadata.store_outage(traffic)
    assert traffic.cluster.sql("SELECT count(*) FROM growing") == [(traffic.acknowledged,)]
    assert traffic.acknowledged > 0


def test_requests_are_refused_without_a_majority(make_cluster, capsys):
    metadata.no_majority(metadata.Traffic(make_cluster(), seconds=1))
    assert capsys.readouterr().out.count("57P03") == 4


def test_a_query_outlives_its_retention(make_cluster):
    cluster = make_cluster(retention="3s", gc_interval="300ms")
    retention.outlive_retention(cluster, retention_s=3, factor=4)
    assert cluster.status()["store"]["data_objects"] == 1
