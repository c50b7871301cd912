"""The files in deploy/ pass their own tools' checks, and fit the program. `make deploy-tools` installs those tools."""

import json
import os
import re
import shutil
import subprocess
from pathlib import Path

from tests.support.cluster import default_binary, wait_until
from tests.support.metrics import get

ROOT = Path(__file__).parents[3]
DEPLOY = ROOT / "deploy"
HELM = ROOT / ".deps/deploy/bin/helm"
DEBIAN = ROOT / ".deps/deploy-linters"
PROMTOOL = DEBIAN / "usr/bin/promtool"
CHART = DEPLOY / "helm/varve"
VALUES = "--set=image=varve,store.location=s3://bucket/db,store.endpoint=http://127.0.0.1:9,tlsSecretName=tls"


def run(*command, **options):
    result = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, **options)
    assert result.returncode == 0, result.stdout
    return result.stdout


def check_arguments(arguments, folder):
    """A node reads its secret once it has accepted all its flags, and before it uses the network or its folder."""
    arguments = [re.sub("/(etc|var/lib)/varve", str(folder), argument) for argument in arguments]
    result = subprocess.run([default_binary(), *arguments], capture_output=True, text=True)
    assert result.returncode != 0
    assert f"{folder}/secret" in result.stderr


def test_the_units_pass_systemds_check(tmp_path):
    shutil.copytree(DEBIAN / "lib/systemd/system", tmp_path / "usr/lib/systemd/system", symlinks=True)
    units = shutil.copytree(DEPLOY / "systemd", tmp_path / "etc/systemd/system").glob("*.service")
    program = tmp_path / "opt/varve/bin/varve"
    program.parent.mkdir(parents=True)
    program.touch(0o755)
    libraries = {"LD_LIBRARY_PATH": str(next(DEBIAN.glob("usr/lib/*/systemd")))}
    verify = [DEBIAN / "usr/bin/systemd-analyze", "verify", f"--root={tmp_path}", "--recursive-errors=no", "--man=no"]
    assert run(*verify, *(unit.name for unit in units), env=os.environ | libraries) == ""


def test_the_units_flags_are_accepted(tmp_path):
    variables = dict(re.findall(r'^(\w+)="(.*)"', (DEPLOY / "systemd/varve.env").read_text().replace("\\\n", ""), re.M))
    units = sorted(DEPLOY.glob("systemd/*.service"))
    assert len(units) == 3
    for unit in units:
        command = re.search("^ExecStart=(.*)", unit.read_text(), re.M)[1]
        check_arguments(re.sub(r"\$(\w+)", lambda name: variables[name[1]], command).split()[1:], tmp_path)


def test_the_chart_passes_helms_check_and_its_flags_are_accepted(tmp_path):
    run(HELM, "lint", "--strict", VALUES, CHART)
    manifests = run(HELM, "template", "shop", VALUES, CHART)
    for name, value in {"POD_NAME": "pod-0", "POD_IP": "127.0.0.1", "POD_INDEX": "0"}.items():
        manifests = manifests.replace(f"$({name})", value)
    commands = [json.loads(arguments) for arguments in re.findall(" args: (.*)", manifests)]
    assert sorted(command[0] for command in commands) == ["coordinator", "meta", "worker"]
    for command in commands:
        check_arguments(command, tmp_path)


def test_the_alert_rules_pass_prometheuss_checks():
    run(PROMTOOL, "check", "rules", DEPLOY / "prometheus/alerts.yml")
    run(PROMTOOL, "test", "rules", DEPLOY / "prometheus/alerts_test.yml")


def test_a_new_cluster_exports_every_series_that_the_alert_rules_name(hosts):
    certificate, key = hosts.make_certificate("served")
    hosts.start_core(tls_cert_file=certificate, tls_key_file=key)
    named = set(re.findall(r"varve_\w+(?:\{.*?\})?", (DEPLOY / "prometheus/alerts.yml").read_text()))
    assert len(named) >= 10
    hosts.await_workers([])
    exported = set()
    for file in (hosts.folder / node / "metrics-address" for node in ("coordinator", "meta-0")):
        address = wait_until(lambda file=file: file.exists() and file.read_text(), "a node's HTTP port")
        for series in re.findall(r"^varve_\S+", get(address, "/metrics")[1], re.M):
            exported |= {series, series.partition("{")[0]}
    assert named - exported == set()
