import subprocess
from pathlib import Path

import pytest

from tests.clients.service import DEPS


@pytest.mark.parametrize("tool", ["superset", "adbc", "odbc"])
def test_tool(service, tool):
    checks = Path(__file__).with_name("analysis_checks.py")
    subprocess.run([DEPS / "analysis/bin/python", checks, tool, service.uri()], check=True)
