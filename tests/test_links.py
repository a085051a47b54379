"""Every link between the documents leads somewhere."""

import re
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[1]
DOCUMENTS = sorted([*ROOT.glob("*.md"), *ROOT.glob("docs/*.md"), *ROOT.glob("*/README.md")])


def anchors(path):
    headings = re.findall(r"^#+ (.*)", path.read_text(), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading).lower().replace(" ", "-") for heading in headings}


@pytest.mark.parametrize("document", DOCUMENTS, ids=lambda path: path.name)
def test_a_document_links_to_files_and_headings_that_exist(document):
    for file, anchor in re.findall(r"\]\(([\w./-]*)#?([\w-]*)\)", document.read_text()):
        target = document.parent / file if file else document
        assert target.exists(), file
        assert not anchor or anchor in anchors(target), f"{file}#{anchor}"


@pytest.mark.parametrize("folder", ["python", "crates", "examples", "benchmarks", "tests"])
def test_comments_and_messages_name_only_guides_that_exist(folder):
    for path in (ROOT / folder).rglob("*"):
        if path.suffix in (".py", ".rs"):
            for guide in re.findall(r"\bdocs/[\w-]+\.md", path.read_text()):
                assert (ROOT / guide).exists(), f"{path} names {guide}"
