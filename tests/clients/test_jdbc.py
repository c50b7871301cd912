"""Runs the checks of JdbcChecks.java."""

import subprocess
from pathlib import Path

import pytest

from tests.clients.service import DEPS

BIN = DEPS / "clients" / "lib" / "jvm" / "bin"


@pytest.fixture(scope="module")
def java(tmp_path_factory):
    classes = tmp_path_factory.mktemp("classes")
    subprocess.run([BIN / "javac", "-d", classes, Path(__file__).with_name("JdbcChecks.java")], check=True)
    return [BIN / "java", "-cp", f"{classes}:{DEPS}/jdbc/usr/share/java/postgresql.jar", "JdbcChecks"]


@pytest.mark.parametrize(
    "check", ["metadata", "values", "fetchSize", "batches", "autosave", "changedResults", "timestamps", "coarseTimes"]
)
def test_jdbc(service, java, check):
    service.check([*java, check])


def test_a_date_less_a_prepared_date(service, java):
    service.check([*java, "dateLessADate"])


def test_a_divisor_whose_type_was_asked_for(service, java):
    service.check([*java, "describedDivisor"])


def test_cancel_through_another_coordinator(service, java, balanced_port):
    service.check([*java, "cancel"], PORT=balanced_port)


def test_failover(service, java, doomed):
    service.check([*java, "failover"], DOOMED_PORT=doomed.port, DOOMED_PID=doomed.pid)
