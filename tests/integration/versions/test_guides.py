"""Runs the commands of the guides to the past, and compares their results with those that the guides print."""

import re
from pathlib import Path

import pytest

DOCS = Path(__file__).parents[3] / "docs"


def cell(value):
    return str(value).lower() if isinstance(value, bool) else str(value)


@pytest.mark.parametrize(("guide", "results"), [("repairing-a-bad-load.md", 6), ("erasing.md", 2)])
def test_the_guide_shows_what_its_commands_do(make_cluster, guide, results):
    blocks = re.findall(r"```sql\n(.*?);\n```\n(?:```text\n(.*?)```)?", (DOCS / guide).read_text(), re.DOTALL)
    assert sum(bool(printed) for _, printed in blocks) == results
    with make_cluster().connect() as connection:
        for commands, printed in blocks:
            for command in commands.split(";\n"):
                result = connection.execute(command)
            if printed:
                shown = [[text.strip() for text in line.split("|")] for line in printed.splitlines()]
                assert [column.name for column in result.description] == shown[0]
                assert [list(map(cell, row)) for row in result] == shown[1:]
