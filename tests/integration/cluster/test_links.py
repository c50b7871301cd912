"""The link checker of `make lint` finds missing files and headings, and nothing else."""

from tools.check_links import dead_links


def test_only_dead_links_are_reported(tmp_path):
    (tmp_path / "other.md").write_text("# The `store`'s keys\n\n```sh\n# A comment\n```\n\n## Twice\n\n## Twice\n")
    page = tmp_path / "page.md"
    page.write_text(
        "# Top\n"
        "[a](other.md#the-stores-keys) [b](other.md#twice-1) [c](#top) [d](./) [e](https://example.com/gone)\n"
        "```\n[code](gone.md)\n```\n"
        "`list[1](gone.md)`\n"
        "[`f`](gone.md) [g](other.md#a-comment)\n"
        "[h](#twice)\n"
    )
    assert list(dead_links([page])) == [
        f"{page}:7: dead link gone.md",
        f"{page}:7: dead link other.md#a-comment",
        f"{page}:8: dead link #twice",
    ]
