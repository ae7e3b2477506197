"""The links of the documents lead somewhere."""

import re
import unittest
from collections.abc import Iterable
from pathlib import Path

ROOT = Path(__file__).parents[2]


def anchors(page: Path) -> set[str]:
    """As GitHub derives them from the headings."""
    headings = re.findall(r"^#+ (.*)", page.read_text(), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def dead_links(pages: Iterable[Path]) -> list[str]:
    dead = []
    for page in pages:
        for file, anchor in re.findall(r"\]\(([^):#]*)(?:#([^)]*))?\)", page.read_text()):
            target = page.parent / file if file else page
            if not target.exists() or (anchor and target.suffix == ".md" and anchor not in anchors(target)):
                dead.append(f"{page}: {file}#{anchor}")
    return dead


class Manual(unittest.TestCase):
    def test_has_no_dead_link(self) -> None:
        pages = [*ROOT.glob("*.md"), *ROOT.glob("docs/*.md"), *ROOT.glob("examples/*.md")]
        self.assertEqual(dead_links(pages), [])


if __name__ == "__main__":
    unittest.main()
