"""Runs the commands of docs/repairing-a-bad-load.md, and compares their results with those that it prints."""

import re
from pathlib import Path

GUIDE = Path(__file__).parents[3] / "docs" / "repairing-a-bad-load.md"


def cell(value):
    return str(value).lower() if isinstance(value, bool) else str(value)


def test_the_guide_shows_what_its_commands_do(cluster):
    blocks = re.findall(r"```sql\n(.*?);\n```\n(?:```text\n(.*?)```)?", GUIDE.read_text(), re.DOTALL)
    assert sum(bool(printed) for _, printed in blocks) == 6
    with cluster.connect() as connection:
        for commands, printed in blocks:
            for command in commands.split(";\n"):
                result = connection.execute(command)
            if printed:
                shown = [[text.strip() for text in line.split("|")] for line in printed.splitlines()]
                assert [column.name for column in result.description] == shown[0]
                assert [list(map(cell, row)) for row in result] == shown[1:]
