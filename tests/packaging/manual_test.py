"""The links of the documents lead somewhere, and no open bug is missing from them."""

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
        pages = [*ROOT.glob("*.md"), *ROOT.glob("docs/*.md"), *ROOT.glob("examples/*.md"), *ROOT.glob("tests/*.md")]
        self.assertEqual(dead_links(pages), [])

    def test_lists_every_test_that_is_expected_to_fail(self) -> None:
        tests = ROOT / "tests"
        listed = re.findall(r"\[`(\w+)`\]\(([^)]+)\)", (tests / "open-bugs.md").read_text())
        marked = [(name, str(file.relative_to(tests))) for file in tests.rglob("*_test.py")
                  for name in re.findall(r"@expected_to_fail\s+(?:@.*\s+)*def (\w+)", file.read_text())]
        self.assertTrue(marked)
        for name, file in marked:
            self.assertTrue(any(part in name and file == linked for part, linked in listed), f"{file}: {name}")


if __name__ == "__main__":
    unittest.main()
