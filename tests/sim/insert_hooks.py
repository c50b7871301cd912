"""Usage: insert_hooks.py SOURCE COPY FOLDER...

Copies those folders of the shipped source for the simulator, with the hooks of removable_rules.txt put in.
"""

import sys
from pathlib import Path

RULES = Path(__file__).with_name("removable_rules.txt")


def side(lines, mark):
    return "".join(line[1:] for line in lines if line.startswith(mark))


def main(source, copy, folders):
    paths = [path for folder in folders for path in (source / folder).rglob("*") if path.suffix in (".h", ".cpp")]
    texts = {str(path.relative_to(source)): path.read_text() for path in paths}
    for block in RULES.read_text().split("\n@ ")[1:]:
        name, *lines = block.splitlines(keepends=True)
        name, shipped = name.strip(), side(lines, "-")
        if texts[name].count(shipped) != 1:
            raise SystemExit(f"{RULES.name} expects this exactly once in {name}:\n{shipped}")
        texts[name] = texts[name].replace(shipped, side(lines, "+"))
    for name, text in texts.items():
        path = copy / name
        if "Sabotaged(" in text:
            text = '#include "sim/sabotage.h"\n' + text
        if not path.exists() or path.read_text() != text:
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_text(text)


if __name__ == "__main__":
    main(Path(sys.argv[1]), Path(sys.argv[2]), sys.argv[3:])
