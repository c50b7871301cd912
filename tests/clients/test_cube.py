"""Cube, a BI tool, gets the same answers from Varve as from PostgreSQL."""

import json
import os
import subprocess
from pathlib import Path

import psycopg
from psycopg.conninfo import conninfo_to_dict

from tests.clients.service import DEPS, HOST

SETUP = """
CREATE SCHEMA retail;
CREATE TABLE retail.products (id int PRIMARY KEY, sku text, price numeric(10,2));
INSERT INTO retail.products
  SELECT i, (ARRAY['AB_', 'ABX', '100% ', '100 '])[i % 4 + 1] || i, i * 1.25 FROM generate_series(1, 50) i;
CREATE TABLE retail.sales (id bigint PRIMARY KEY, product int REFERENCES retail.products, sold_at timestamp,
                           quantity int, amount numeric(12,2), discount numeric(12,2));
INSERT INTO retail.sales
  SELECT i, 1 + i % 50, timestamp '2025-01-01' + i * interval '26 minutes', 1 + i % 9, i * 7919 % 20011 * 0.01,
    CASE WHEN i % 10 > 0 THEN i % 97 * 0.05 END FROM generate_series(1, 20000) i;
"""


def cube_answers(**options):
    command = [DEPS / "clients/bin/node", Path(__file__).with_name("cube_answers.js"), json.dumps(options)]
    return json.loads(subprocess.check_output(command, env=os.environ | {"NODE_PATH": DEPS / "cube/node_modules"}))


def test_answers_as_in_postgres(service, postgres_dsn):
    with psycopg.connect(postgres_dsn) as postgres:
        postgres.execute(SETUP)
    expected = cube_answers(**conninfo_to_dict(postgres_dsn), database="postgres")
    assert all(expected.values())

    service.cluster.sql(f"{SETUP} GRANT READ ON SCHEMA retail TO {service.user}")
    try:
        login = {"user": service.user, "password": service.password, "database": "varve"}
        assert (
            cube_answers(host=HOST, port=service.port, ssl={"ca": service.certificate.read_text()}, **login) == expected
        )
    finally:
        service.cluster.sql("DROP SCHEMA retail CASCADE")
