"""Usage: check_links.py [FILE...]

Prints each link of these Markdown files that names a missing file or heading, and then exits with 1. Without arguments
it checks the manual and the journal beside it. Links with a scheme, such as https, are not followed.
"""

import re
import sys
from collections import Counter
from collections.abc import Iterable, Iterator
from pathlib import Path
from urllib.parse import unquote, urlsplit

ROOT = Path(__file__).resolve().parents[1]
FENCED = re.compile(r"^ *```.*?^ *```", re.DOTALL | re.MULTILINE)
INLINE_CODE = re.compile(r"(`+).+?\1")
LINK = re.compile(r"\]\(([^)\s]+)[^)]*\)")
HEADING = re.compile(r"^#+ +(.*)", re.MULTILINE)


def prose(page: Path) -> str:
    """Code blocks become empty lines, so that lines keep their numbers."""
    return FENCED.sub(lambda block: "\n" * block[0].count("\n"), page.read_text(encoding="utf-8"))


def anchors(page: Path) -> set[str]:
    """As GitHub names headings: in lower case, without punctuation, and numbered when they repeat."""
    titles = (LINK.sub("", title).strip().lower() for title in HEADING.findall(prose(page)))
    names = Counter(re.sub(r"[^\w -]", "", title).replace(" ", "-") for title in titles)
    return {f"{name}-{repeat}" if repeat else name for name, count in names.items() for repeat in range(count)}


def is_dead(page: Path, link: str) -> bool:
    parts = urlsplit(link)
    if parts.scheme:
        return False
    target = page.parent / unquote(parts.path) if parts.path else page
    if not target.exists():
        return True
    return bool(parts.fragment) and target.suffix == ".md" and unquote(parts.fragment) not in anchors(target)


def dead_links(pages: Iterable[Path]) -> Iterator[str]:
    for page in pages:
        for number, line in enumerate(prose(page).split("\n"), 1):
            for link in LINK.findall(INLINE_CODE.sub("", line)):
                if is_dead(page, link):
                    yield f"{page}:{number}: dead link {link}"


def pages_of(root: Path) -> list[Path]:
    return sorted([*root.glob("*.md"), *root.glob("docs/**/*.md"), *root.glob("journal/**/*.md")])


if __name__ == "__main__":
    sys.exit("\n".join(dead_links([Path(name) for name in sys.argv[1:]] or pages_of(ROOT))) or None)
