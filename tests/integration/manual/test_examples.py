"""Runs the manual's examples, and compares their results with those that it prints.

Each page gets a new cluster, on which its `sql` blocks run in order, in one session. The page may say more:

- A page that links to shop.sql starts with that shop. COPY may use the bucket s3://lake.
- A statement whose comment says "fails with 42501" must fail with that code.
- A `text` block right after an `sql` block is the result of its last statement. There, "..." stands for any text.
- A block after the comment "<!-- not run: REASON -->" is left out.
"""

import os
import re
import subprocess
from pathlib import Path

import psycopg
import pytest

from tests.support.cluster import Cluster, default_binary

ROOT = Path(__file__).parents[3]
# The examples of these pages need tables that the pages do not make.
NOT_RUN = {"sort-order"}
PAGES = [page for page in sorted(ROOT.glob("docs/*.md")) if "```sql" in page.read_text() and page.stem not in NOT_RUN]
SQL_BLOCK = re.compile(
    r"(<!-- not run: .*? -->\n)?^ *```sql\n(.*?)^ *```\n(?:```text\n(.*?)^```)?", re.DOTALL | re.MULTILINE
)
STATEMENT = re.compile(r"(.*?);( *--[^\n]*)?\n", re.DOTALL)


def cell(value):
    return "" if value is None else str(value).lower() if isinstance(value, bool) else str(value)


def table_of(lines):
    return "\n".join(" | ".join(text.strip() for text in line) for line in lines)


def check_result(cursor, printed):
    names = [column.name for column in cursor.description]
    header = [] if names == ["QUERY PLAN"] else [names]
    result = table_of([*header, *(map(cell, row) for row in cursor)])
    shown = table_of(line.split("|") for line in printed.splitlines())
    pattern = ".*".join(re.escape(part.strip()) for part in shown.split("..."))
    assert re.fullmatch(pattern, result.strip(), re.DOTALL), f"the page shows\n{shown}\nbut the result is\n{result}"


def run_statement(connection, statement, comment):
    if code := re.search(r"fails with (\w{5})", comment):
        with pytest.raises(psycopg.Error) as raised:
            connection.execute(statement)
        assert raised.value.sqlstate == code[1], statement
        return None
    return connection.execute(statement)


@pytest.mark.parametrize("page", PAGES, ids=lambda page: page.stem)
def test_a_pages_sql_does_what_it_shows(make_cluster, page):
    text = page.read_text()
    blocks = SQL_BLOCK.findall(text)
    assert sum(bool(printed) for *_, printed in blocks) == text.count("```text"), "a result follows no statement"
    cluster = make_cluster(workers=1, copy_from="s3://lake", copy_to="s3://lake")
    if "(shop.sql)" in text:
        cluster.varve("sql", input=(ROOT / "docs/shop.sql").read_text())
    with cluster.connect() as connection:
        for is_left_out, block, printed in blocks:
            if is_left_out:
                continue
            assert not STATEMENT.sub("", block).strip(), f"a statement lacks its semicolon in\n{block}"
            results = [run_statement(connection, *statement) for statement in STATEMENT.findall(block)]
            if printed:
                check_result(results[-1], printed)


def run_shell(script, folder):
    """Runs a page's commands as a reader would, but within that folder and on a free port."""
    script = script.replace("/tmp/shop", "shop").replace("--port 5433", "--port 0")
    (folder / "docs").symlink_to(ROOT / "docs")
    env = os.environ | {"PATH": f"{folder / 'bin'}:{os.environ['PATH']}", "HOME": str(folder)}
    (folder / "bin").mkdir()
    (folder / "bin/varve").symlink_to(default_binary())
    result = subprocess.run(["bash", "-ec", script], cwd=folder, env=env, text=True, capture_output=True, check=False)
    assert result.returncode == 0, result.stderr
    return result.stdout


def shell_blocks(page, first_heading, next_heading):
    section = (ROOT / page).read_text().partition(first_heading)[2].partition(next_heading)[0]
    return "".join(re.findall(r"```sh\n(.*?)```", section, re.DOTALL))


@pytest.fixture
def cluster_in(tmp_path):
    """Gives the cluster that a page's commands start in that subfolder, and ends it with the test."""
    clusters = []

    def find(subfolder):
        clusters.append(Cluster(tmp_path / subfolder))
        return clusters[-1]

    yield find
    for cluster in clusters:
        cluster.close()


def test_the_readmes_commands_work(cluster_in, tmp_path):
    cluster_in("shop")
    output = run_shell(shell_blocks("README.md", "## Run", "\n## "), tmp_path)
    assert re.findall(r"^ *(\d+)$", output, re.MULTILINE) == ["98784", "100800"]


def test_the_first_commands_of_the_command_line_work(cluster_in, tmp_path):
    cluster_in("shop")
    output = run_shell(shell_blocks("docs/command-line.md", "# Starting", "\n## "), tmp_path)
    assert "worker-main-1\tready" in output


def test_the_first_dashboard_gets_its_data(cluster_in, tmp_path):
    """The steps in Superset are not run."""
    cluster = cluster_in("shop/cluster")
    script = shell_blocks("docs/first-dashboard.md", "## 1.", "## 4.").replace("make build\n", "")
    run_shell(script, tmp_path)
    with psycopg.connect(cluster.status()["dsns"][0], user="superset", password="choose-one") as superset:
        assert superset.execute("SELECT count(*), count(DISTINCT region) FROM sales").fetchone() == (1_000_000, 3)


def test_the_dbt_model_can_be_rebuilt_with_its_hooks(make_cluster):
    """dbt's adapter is not among the test tools, so this sends the statements of its table materialization."""
    text = (ROOT / "docs/dbt.md").read_text()
    hooks = re.findall(r'"((?:ALTER|DROP|CREATE) .*?)"', text) + re.findall(r"`(ALTER TABLE .*?)`", text)
    model = re.search(r"^SELECT .*", text, re.MULTILINE)[0]
    cluster = make_cluster(workers=1)
    cluster.varve("sql", input=(ROOT / "docs/shop.sql").read_text() + SQL_BLOCK.search(text)[2])
    cluster.sql("CREATE USER ada PASSWORD 'p'; GRANT analysts TO ada")
    versions = []
    with cluster.connect(user="dbt", password="choose-one") as dbt:
        dbt.execute("CREATE SCHEMA marts")
        for _ in range(3):
            with dbt.transaction():
                dbt.execute(f"CREATE TABLE marts.revenue__dbt_tmp AS ({model})")
                dbt.execute("ALTER TABLE IF EXISTS marts.revenue RENAME TO revenue__dbt_backup")
                dbt.execute("ALTER TABLE marts.revenue__dbt_tmp RENAME TO revenue")
                for hook in [*hooks, "GRANT SELECT ON {{ this }} TO analysts"]:
                    dbt.execute(hook.replace("{{ this }}", "marts.revenue"))
            versions.append(dbt.info.parameter_status("varve.version"))
            dbt.execute("DROP TABLE IF EXISTS marts.revenue__dbt_backup CASCADE")
        dbt.execute("OPTIMIZE marts.revenue")
        assert "Served by revenue_by_day" in str(
            dbt.execute("EXPLAIN SELECT sum(amount) FROM marts.revenue").fetchall()
        )
    with cluster.connect(user="ada", password="p") as ada:
        for version in versions:
            stores = ada.execute(f"SELECT DISTINCT store_id FROM marts.revenue AT (VERSION => {version})")
            assert stores.fetchall() == [(1,)]
