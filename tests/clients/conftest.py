"""Every client connects with verified TLS, as a user who is no administrator. `make clients` runs these tests."""

import contextlib

import pytest

from tests.clients.service import Service
from tests.conftest import reported
from tests.support.cluster import Cluster

SETUP = """
CREATE USER ada PASSWORD 'l0velace';
CREATE SCHEMA shop;
CREATE SCHEMA scratch;
CREATE TABLE sales (id BIGINT NOT NULL, amount DECIMAL(12,2), note TEXT, sold_at TIMESTAMPTZ, tags INTEGER[]);
INSERT INTO sales SELECT i, i / 4.0, 'n' || i, TIMESTAMPTZ '2026-03-01' + to_hours(i), [i] FROM range(5000) t(i);
CREATE VIEW big_sales AS SELECT id, amount FROM sales WHERE amount > 1000;
CREATE TABLE shop.store_list (name TEXT PRIMARY KEY);
CREATE TABLE shop."storeXlist" (name TEXT REFERENCES shop.store_list, opened DATE);
CREATE INDEX by_age ON shop."storeXlist" (opened, name);
CREATE TABLE salaries (hidden INTEGER);
GRANT READ ON sales, big_sales TO ada;
GRANT READ ON SCHEMA shop TO ada;
GRANT WRITE ON SCHEMA scratch TO ada;
"""


@pytest.fixture(scope="session")
def service(tmp_path_factory):
    with reported(Cluster()) as cluster:
        cluster.up().sql(SETUP)
        with contextlib.closing(Service(cluster, tmp_path_factory.mktemp("service"), "ada", "l0velace")) as service:
            yield service


@pytest.fixture
def doomed(service):
    """A coordinator for the test to kill."""
    with service.coordinator() as coordinator:
        yield coordinator


@pytest.fixture
def balanced_port(service):
    """Its first connection goes to one coordinator, and later ones, such as a cancel request, to another."""
    with service.balancer() as port:
        yield port
