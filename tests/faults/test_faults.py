"""Short runs of the fault harness. A failed run's folder, with the record and the logs, is kept."""

import shutil
import subprocess
import sys
import warnings

import pytest

from tests.faults.history import STALL
from tests.faults.sanitizers import is_sanitized
from tests.support.cluster import default_binary
from tools.namespaces import why_no_isolation

CHOSEN = ("disruptive", 3, ["--chosen"])
if is_sanitized(default_binary()):
    # There the table's sort and its copy each take longer than the time between two faults that end them.
    CHOSEN = pytest.param("disruptive", 3, ["--chosen", "--calm-for-choices"], marks=pytest.mark.timeout(1500))


@pytest.mark.parametrize(
    ("mix", "seed", "more"),
    [("harmless", 1, []), ("disruptive", 2, []), CHOSEN],
    ids=["harmless-1", "disruptive-2", "chosen-3"],
)
def test_the_promises_hold_through_faults(tmp_path, mix, seed, more):
    folder = tmp_path / "run"
    command = [sys.executable, "-m", "tests.faults.run", f"--dir={folder}", f"--mix={mix}", f"--seed={seed}", *more]
    result = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    assert result.returncode == 0, f"{result.stdout}\nThe record and the logs are in {folder}"
    shutil.rmtree(folder)
    if STALL in result.stdout:
        warnings.warn(f"the machine stalled during the run:\n{result.stdout}", stacklevel=1)
    if reason := why_no_isolation():
        pytest.skip(f"passed, but without partitions and full disks: {reason}")
