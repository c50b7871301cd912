"""The archive of `make package` runs the main job with nothing from the checkout or the build environment."""

import datetime
import os
import subprocess
import sys
import tarfile
from pathlib import Path

import duckdb
import pytest

from tests.support.cluster import default_binary
from tools.check_links import dead_links, pages_of

ROOT = Path(__file__).resolve().parents[3]
HOST_LIBRARIES = ("libc.", "libc-", "libm.", "libm-", "libdl", "librt", "libpthread", "libresolv", "libnss_", "ld-")


@pytest.fixture(scope="module")
def unpacked(tmp_path_factory):
    folder = tmp_path_factory.mktemp("with space")
    command = [sys.executable, ROOT / "tools/package.py", default_binary(), folder]
    archive = Path(subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout.strip())
    with tarfile.open(archive) as contents:
        contents.extractall(folder, filter="data")
    return folder / archive.name.removesuffix(".tar.gz")


def test_nothing_names_the_build_environment(unpacked):
    programs = [unpacked / "bin/varve", *(unpacked / "lib").iterdir()]
    assert [file.name for file in programs if os.fsencode(Path(sys.prefix).resolve()) in file.read_bytes()] == []


def test_the_licences_come_along(unpacked):
    for package in ("libduckdb", "openssl", "icu", "libboost-headers", "libstdcxx"):
        assert any((unpacked / "licences" / package).iterdir())


def test_the_readme_says_how_to_run_the_archive(unpacked):
    readme = (unpacked / "README.md").read_text()
    assert "export PATH=$PWD/bin:$PATH" in readme
    assert "varve up" in readme
    assert "make demo" not in readme


def test_the_manual_has_no_dead_links(unpacked):
    pages = pages_of(unpacked)
    assert {unpacked / "README.md", unpacked / "docs/inside/queries.md"} <= set(pages)
    assert list(dead_links(pages)) == []


def test_it_runs_the_main_job(unpacked, make_cluster, tmp_path):
    cluster = make_cluster(binary=unpacked / "bin/varve", prefix=["env", "-i", "-C", "/"])
    sales = tmp_path / "sales.parquet"
    duckdb.sql("SELECT range % 10 AS store, range AS amount FROM range(100000)").write_parquet(str(sales))
    first = cluster.load("sales", sales)
    cluster.load("sales", sales)
    cluster.resize(3)
    assert cluster.sql("SELECT sum(amount) FROM sales WHERE store = 0") == [(2 * 499_950_000,)]
    assert cluster.sql(f"SELECT sum(amount) FROM sales AT (VERSION => {first}) WHERE store = 0") == [(499_950_000,)]
    in_tokyo = cluster.sql("SELECT TIMESTAMPTZ '2026-01-01 00:00:00+00' AT TIME ZONE 'Asia/Tokyo'")
    assert in_tokyo == [(datetime.datetime(2026, 1, 1, 9),)]

    mapped = {Path(each.path) for process in cluster.processes() for each in process.memory_maps()}
    libraries = {path for path in mapped if ".so" in path.name and not path.name.startswith(HOST_LIBRARIES)}
    assert {path.parent for path in libraries} == {unpacked / "lib"}
