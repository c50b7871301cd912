"""What the README repeats from other files agrees with them."""

import re

from tools import chart


def test_the_chart_shows_the_recorded_figures():
    assert chart.CHART.read_text() == chart.recorded_chart(), "run python -m tools.chart"


def test_the_readme_counts_the_known_issues():
    entries = re.findall(r"^- ", (chart.ROOT / "docs/known-issues.md").read_text(), re.MULTILINE)
    assert f"[{len(entries)} known issues](docs/known-issues.md)" in (chart.ROOT / "README.md").read_text()
