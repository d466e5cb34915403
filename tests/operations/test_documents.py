"""Every link, anchor, source file and test that the manual names exists. The journal is not kept current."""

import functools
import re
import subprocess
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from urllib.parse import unquote, urlsplit

import pytest
from markdown_it import MarkdownIt
from markdown_it.token import Token

from local_pool import ROOT

DOCUMENTS = sorted([*ROOT.glob("*.md"), *ROOT.glob("docs/**/*.md"), ROOT / "deploy" / "README.md"])

# Code that reads as a relative path, or as a source file's name.
PATH = re.compile(r"[a-z_.][\w.-]*/([\w.*-]+/?)*|[\w-]+\.(h|cc|proto|py|sh|md)")
# The name of a test in Python, or of one in C++ that is a sentence of at least five words.
TEST = re.compile(r"test_\w+|(\w+\.)?(A?[A-Z][a-z]+){5,}")
# A short or whole hash. It has a digit and a letter, unlike a word or a number.
COMMIT = re.compile(r"(?=.*\d)(?=.*[a-f])[0-9a-f]{7,40}")
# These say with which commit each figure was measured.
PAGES_OF_FIGURES = {"benchmarks.md", "engine-results.md", "gpu.md", "performance.md", "scaling.md"}
# These look like paths, but are not the repository's.
FOREIGN = {
    ".dist-info/licenses/",  # In the wheel.
    "bench/results/gpu.json",  # `make bench-gpu` writes it.
    "deploy/kubernetes/",  # The changelog says that it is gone.
    "prometheus.io/port",
    "prometheus.io/scrape",
}


def tokens(document: Path) -> list[Token]:
    return MarkdownIt("commonmark").enable("table").parse(document.read_text())


def spans(document: Path) -> Iterator[Token]:
    for block in tokens(document):
        yield from block.children or []


def anchors(document: Path) -> set[str]:
    """As GitHub makes them from headings."""
    blocks = tokens(document)
    headings = (blocks[i + 1].children for i, block in enumerate(blocks) if block.type == "heading_open")
    texts = ("".join(span.content for span in heading).lower() for heading in headings)
    counts = Counter(re.sub(r"[^\w -]", "", text).replace(" ", "-") for text in texts)
    return {f"{slug}-{n}" if n else slug for slug, count in counts.items() for n in range(count)}


def git(*arguments: str) -> subprocess.CompletedProcess[str]:
    return subprocess.run(["git", *arguments], cwd=ROOT, capture_output=True, text=True)


@functools.cache
def source_paths() -> set[Path]:
    """Each file, with its suffix and without, and each folder."""
    listing = git("ls-files", "--cached", "--others", "--exclude-standard")
    listing.check_returncode()
    files = [Path(name) for name in listing.stdout.splitlines()]
    return {path for file in files for path in (file, file.with_suffix(""), *file.parents)}


def broken_links(document: Path) -> list[str]:
    broken = []
    for span in spans(document):
        link = span.attrGet("href") or span.attrGet("src")
        if not link or (parts := urlsplit(link)).scheme:
            continue
        target = document.parent / unquote(parts.path) if parts.path else document
        if not target.exists() or (parts.fragment and unquote(parts.fragment) not in anchors(target)):
            broken.append(link)
    return broken


def is_source(name: str) -> bool:
    """A name may leave out its first folders and its suffix. What a build makes is taken on trust."""
    return any(path.match(name) for path in source_paths()) or git("check-ignore", "-q", name).returncode == 0


def is_test(name: str) -> bool:
    case = name.rpartition(".")[2]
    return git("grep", "--untracked", "-qwF", case, "--", "*.py", "*.cc", "*.h", "*.yml").returncode == 0


def missing_sources(document: Path) -> list[str]:
    names = sorted({span.content for span in spans(document) if span.type == "code_inline"} - FOREIGN)
    files = [name for name in names if PATH.fullmatch(name) and not is_source(name)]
    return files + [name for name in names if TEST.fullmatch(name) and not is_test(name)]


def commits(document: Path) -> list[str]:
    names = (span.content for span in spans(document) if span.type == "code_inline")
    return [name for name in names if COMMIT.fullmatch(name)]


each_document = pytest.mark.parametrize("document", DOCUMENTS, ids=lambda path: str(path.relative_to(ROOT)))


@each_document
def test_links_and_anchors_lead_somewhere(document: Path) -> None:
    assert broken_links(document) == []


@each_document
def test_named_files_and_tests_exist(document: Path) -> None:
    assert missing_sources(document) == []


def test_only_pages_of_figures_name_commits() -> None:
    named = {page.name: commits(page) for page in DOCUMENTS if page.name not in PAGES_OF_FIGURES}
    assert {page: found for page, found in named.items() if found} == {}


def test_each_kind_of_mistake_is_found(tmp_path: Path) -> None:
    no_test = "test_" + "that_nobody_wrote"  # In two parts, or this file would count as having it.
    (tmp_path / "other.md").write_text("## etcd's `guard`\n\n```sh\n# A comment\n```\n")
    page = tmp_path / "page.md"
    page.write_text(
        "# Top\n\n"
        "[good](#top) [good](other.md#etcds-guard) [good](https://x.test) `base/limits` `src/base/`\n\n"
        "| [bad](gone.md) | ![bad](gone.png) |\n| --- | --- |\n"
        "| [bad](#bottom) | [bad](other.md#a-comment) |\n\n"
        f"`base/limits.cc` `gone/limits` `gone.h` `{no_test}` `test_each_kind_of_mistake_is_found`\n\n"
        "`1a2b3c4d` `1048576` `defaced`\n"
    )
    assert broken_links(page) == ["gone.md", "gone.png", "#bottom", "other.md#a-comment"]
    assert missing_sources(page) == ["base/limits.cc", "gone.h", "gone/limits", no_test]
    assert commits(page) == ["1a2b3c4d"]
