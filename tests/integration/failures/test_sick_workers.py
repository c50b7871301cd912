"""A worker that cannot do its part fails no query that the others can answer."""

import contextlib
import shutil

import pytest

from tests.support.hosts import Hosts

ROWS = 2_000_000
SICKNESSES = {
    "too little memory": ({"worker_memory": "1MB"}, "SELECT max(md5(v::TEXT)) > 'f', count(DISTINCT id) FROM t"),
    "no scratch folder": ({"worker_memory": "64MB"}, "SELECT true, count(*) FROM t a JOIN t b USING (v)"),
}


@pytest.mark.parametrize("sickness", SICKNESSES)
def test_the_others_answer_for_a_sick_worker(tmp_path, sickness):
    flags, query = SICKNESSES[sickness]
    well = {"worker_threads": 1, "worker_memory": "512MB", "cache_size": "1GB"}
    with contextlib.closing(Hosts(tmp_path)) as hosts:
        hosts.start_core(workers=3)
        for number, name in enumerate(["a", "b", "sick"]):
            own = flags if name == "sick" else {}
            hosts.start("worker", name, name=name, listen=f"{hosts.host(31 + number)}:0", **(well | own))
        hosts.await_workers(["a", "b", "sick"])
        hosts.sql(f"CREATE TABLE t WITH (file_rows = 50000) AS SELECT i AS id, hash(i) AS v FROM range({ROWS}) r(i)")
        if sickness == "no scratch folder":
            shutil.rmtree(tmp_path / "sick" / "data")
            (tmp_path / "sick" / "data").touch()
        for _ in range(4):
            assert hosts.sql(query, options="-c result_reuse=off") == [(True, ROWS)]
        assert hosts.sql("SELECT max(files_reissued) > 0 FROM sys.queries") == [(True,)]
