import re
import signal
import subprocess

import pytest

from tests.clients.service import DEPS, ENDLESS

BIN = DEPS / "env" / "bin"


def psql_command(uri, *commands):
    return [BIN / "psql", uri, "-XAtq", "-v", "ON_ERROR_STOP=1", *(f"--command={command}" for command in commands)]


def output(command):
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 0, result.stderr
    return result.stdout


@pytest.fixture
def psql(service):
    return lambda *commands: output(psql_command(service.uri(), *commands)).splitlines()


def test_lists_show_only_what_the_user_may_read(psql):
    assert psql(r"\dt") == ["public|sales|table|varve"]
    assert psql(r"\dv") == ["public|big_sales|view|varve"]
    assert psql(r"\d") == ["public|big_sales|view|varve", "public|sales|table|varve"]
    assert psql(r"\dt shop.*_*") == ["shop|store_list|table|varve"]
    assert [line.split("|")[0] for line in psql(r"\dn")] == ["public", "scratch", "shop", "sys"]
    assert psql(r"\du") == ["ada|", "varve|Superuser, Create role"]
    assert psql(r"\l")[0].startswith("varve|varve|UTF8|")
    assert re.fullmatch(r"public\|sales\|table\|varve\|permanent\|\|\d+ kB\|", *psql(r"\dt+"))
    assert psql(r"\df", r"\di", r"\ds", r"\dm", r"\dT", r"\dx") == []
    assert len(psql(r"\l+", r"\du+", r"\dn+ shop", r"\dp sales")) == 5


def test_describing(service, psql):
    columns = ["id|bigint||not null|", "amount|numeric(12,2)|||", "note|text|||"]
    columns += ["sold_at|timestamp with time zone|||", "tags|integer[]|||"]
    assert psql(r"\d sales") == columns
    assert [line[: len(start)] for line, start in zip(psql(r"\d+ sales"), columns, strict=True)] == columns
    described = "".join(psql(r"\t off", r'\d shop."storeXlist"', r"\d shop.store_list"))
    assert all(part in described for part in ("(opened, name)", "REFERENCES shop.store_list(name)", "PRIMARY KEY"))
    assert psql(r"\d big_sales") == ["id|bigint|||", "amount|numeric(12,2)|||"]
    assert "FROM public.sales WHERE amount > 1000" in psql(r"\sv big_sales")[-1]
    assert psql(r"\d sys.users") == ["user_name|text|||", "admin|boolean|||"]
    hidden = subprocess.run(psql_command(service.uri(), r"\d salaries"), capture_output=True)
    assert (hidden.returncode, hidden.stdout) == (1, b"")


def test_copy_out_and_in(psql, tmp_path):
    file = tmp_path / "sales.csv"
    psql(rf"\copy sales TO '{file}' CSV HEADER", "CREATE TABLE scratch.copied AS FROM sales LIMIT 0")
    psql(rf"\copy scratch.copied FROM '{file}' CSV HEADER")
    assert psql("SELECT count(*) FROM (FROM sales INTERSECT FROM scratch.copied)") == ["5000"]


def test_ctrl_c_through_another_coordinator(service, balanced_port):
    with subprocess.Popen(psql_command(service.uri(balanced_port), ENDLESS), stderr=subprocess.PIPE) as process:
        service.await_endless()
        process.send_signal(signal.SIGINT)
        assert b"ERROR:  canceling statement" in process.communicate()[1]


def test_failover(service, doomed):
    command = psql_command(service.uri(doomed.port, service.port), r"\echo :PORT", "SELECT count(*) FROM sales")
    assert output(command).split() == [str(doomed.port), "5000"]
    doomed.kill()
    assert output(command).split() == [str(service.port), "5000"]


@pytest.mark.parametrize("mode", ["simple", "extended", "prepared"])
def test_pgbench(service, psql, tmp_path, mode):
    psql(f"CREATE TABLE scratch.{mode}_log (id BIGINT, total DECIMAL(12,2))")
    script = tmp_path / "script.sql"
    script.write_text(rf"""
        \set id random(0, 4999)
        BEGIN;
        SELECT sum(amount) AS total FROM sales WHERE id = :id \gset
        INSERT INTO scratch.{mode}_log VALUES (:id, :total);
        END;
    """)
    report = output([BIN / "pgbench", "-n", "-M", mode, "-c", "3", "-t", "10", "-f", script, service.uri()])
    assert "processed: 30/30" in report
    assert psql(f"SELECT count(*) FROM scratch.{mode}_log WHERE total = id / 4.0") == ["30"]
