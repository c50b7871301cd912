"""Usage: python -m tools.chart

Draws the README's chart, docs/speed.svg, from the recorded figures in bench/figures.toml.
"""

import tomllib
from html import escape
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parents[1]
FIGURES = ROOT / "bench/figures.toml"
CHART = ROOT / "docs/speed.svg"

WIDTH, MARGIN, ROW, BAR = 720, 16, 28, 18
BARS_LEFT, LONGEST_BAR, BARS_TOP = 320, 330, 44
OURS, PEER, TEXT, FAINT = "#1f6feb", "#8c959f", "#1f2328", "#59636e"


def text(x: float, y: float, content: str, style: str = "") -> str:
    return f'<text x="{x:g}" y="{y:g}" {style}>{escape(content)}</text>'


def draw(figures: dict[str, Any]) -> str:
    bars = figures["bars"]
    most = max(bar["value"] for bar in bars)
    height = BARS_TOP + ROW * len(bars) + 2 * MARGIN
    parts = [
        f"<title>{escape(figures['title'])}</title>",
        # The background is opaque, so that the text can be read on a dark page too.
        f'<rect width="{WIDTH}" height="{height}" rx="6" fill="white"/>',
        text(MARGIN, 26, figures["title"], 'font-size="16" font-weight="bold"'),
    ]
    for number, bar in enumerate(bars):
        top, length = BARS_TOP + ROW * number, round(LONGEST_BAR * bar["value"] / most)
        colour = PEER if bar.get("is_peer") else OURS
        parts += [
            text(BARS_LEFT - 8, top + 14, bar["label"], 'text-anchor="end"'),
            f'<rect x="{BARS_LEFT}" y="{top}" width="{length}" height="{BAR}" fill="{colour}"/>',
            text(BARS_LEFT + length + 6, top + 14, f"{bar['value']:,}"),
        ]
    parts.append(text(MARGIN, height - 14, figures["note"], f'font-size="12" fill="{FAINT}"'))
    attributes = f'width="{WIDTH}" height="{height}" font-family="sans-serif" font-size="13" fill="{TEXT}"'
    return "\n".join([f'<svg xmlns="http://www.w3.org/2000/svg" {attributes}>', *parts, "</svg>\n"])


def recorded_chart() -> str:
    return draw(tomllib.loads(FIGURES.read_text(encoding="utf-8")))


if __name__ == "__main__":
    CHART.write_text(recorded_chart(), encoding="utf-8")
