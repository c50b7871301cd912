"""Runs the checks of node_checks.js. The driver takes one host, so it has no failover of its own."""

from pathlib import Path

import pytest

from tests.clients.service import DEPS

NODE = [DEPS / "clients" / "bin" / "node", Path(__file__).with_name("node_checks.js")]
MODULES = DEPS / "node-pg" / "node_modules"


@pytest.mark.parametrize("check", ["values", "exactValues", "nestedFloats", "cursor", "transactions", "goodbye"])
def test_node(service, check):
    service.check([*NODE, check], NODE_PATH=MODULES)


def test_cancel_through_another_coordinator(service, balanced_port):
    service.check([*NODE, "cancel"], NODE_PATH=MODULES, PORT=balanced_port)
