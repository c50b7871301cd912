"""What the README repeats from other files agrees with them."""

import re

from tools import chart


def test_the_chart_shows_the_recorded_figures():
    assert chart.CHART.read_text() == chart.recorded_chart(), "run python -m tools.chart"


def test_the_readme_counts_the_known_issues():
    details = (chart.ROOT / "docs/known-issues.md").read_text()
    readme = (chart.ROOT / "README.md").read_text()
    numbers = re.findall(r"^- \*\*.*?\*\* \((\d+)", details, re.MULTILINE | re.DOTALL)
    assert len(numbers) == len(re.findall(r"^- ", details, re.MULTILINE))
    assert f"[{len(numbers)} known issues](docs/known-issues.md)" in readme
    assert re.findall(r"^- .* \((\d+)\)\.$", readme, re.MULTILINE) == numbers
    journal = chart.ROOT / "journal/bugs"
    assert [number for number in numbers if not any(journal.glob(f"{number}-*"))] == []
