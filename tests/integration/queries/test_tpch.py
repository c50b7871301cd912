"""All 22 TPC-H queries give the published answers at scale 1."""

import pytest

from tests.support import tpc

CLUSTER_OPTIONS = {"workers": 3}


@pytest.fixture(scope="module")
def loaded(cluster):
    tpc.load(cluster, "tpch", file_rows=500_000)
    return cluster


@pytest.mark.parametrize("number", range(1, 23))
def test_published_answer(loaded, number):
    _header, *lines = (tpc.DATA / "tpch" / f"{number}.csv").read_text().splitlines()
    for answer in tpc.answers(loaded, tpc.query("tpch", number)):
        tpc.assert_same_rows(answer, [line.split("|") for line in lines])
