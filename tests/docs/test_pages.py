"""Runs the examples in README.md and docs/, and checks their links.

The `python` and `sh` blocks of a page run in order against a live cluster, in a scratch folder that holds `examples/`
and `cluster/` (the cluster's client.toml and public keys). Python blocks share their variables, and so do shell blocks.
The tenant `acme` is renamed for each page. `<!-- not run: the reason -->` on the line before a block exempts it.
"""

import itertools
import os
import re
import shutil
import subprocess
import sys
import uuid
from pathlib import Path
from urllib.parse import unquote, urlsplit

import pytest
from markdown_it import MarkdownIt

from efface.base.config.settings import Settings
from efface.cli.exits import Exit
from efface.cli.main import COMMANDS

ROOT = Path(__file__).parents[2]
MANUAL = [ROOT / "README.md", *sorted(ROOT.glob("docs/**/*.md"))]
PAGES = sorted({*MANUAL, *ROOT.glob("*.md"), *ROOT.glob("journal/**/*.md")})
SHELLS = ("sh", "bash", "shell")
# A forgotten marker must not let an example change this machine, reach another, or run for ever.
BEYOND_THE_SANDBOX = re.compile(
    r"\b(sudo|useradd|systemctl|pip|uv|apt(-get)?|docker|git|ssh|scp|kill|efface (init|up|node|bench|chaos|restore))\s"
    r"|\./dev\b|://|(?<![\w$}])/(etc|opt|srv|var|usr|home|root|mnt)\b|~/"
)
MARKDOWN = MarkdownIt("commonmark").enable("table")


def name(page):
    return str(page.relative_to(ROOT))


def blocks(page):
    """(language, code, whether it runs) for each example."""
    tokens = MARKDOWN.parse(page.read_text())
    return [
        (token.info, token.content, not re.match(r"\s*<!-- not run: \S", before.content))
        for before, token in itertools.pairwise(tokens)
        if token.type == "fence" and token.info in ("python", *SHELLS)
    ]


def anchors(page):
    tokens = MARKDOWN.parse(page.read_text())
    titles = [tokens[index + 1].content for index, token in enumerate(tokens) if token.type == "heading_open"]
    return {re.sub(r"[^\w -]", "", title.lower()).replace(" ", "-") for title in titles}


@pytest.mark.parametrize("page", PAGES, ids=name)
def test_links_lead_somewhere(page):
    inline = [child for token in MARKDOWN.parse(page.read_text()) for child in token.children or []]
    links = [urlsplit(str(link)) for child in inline if (link := child.attrGet("href") or child.attrGet("src"))]
    for link in (link for link in links if not link.scheme):
        target = page.parent / unquote(link.path) if link.path else page
        assert target.exists(), link.geturl()
        if link.fragment and target.suffix == ".md":
            assert link.fragment in anchors(target), link.geturl()


@pytest.mark.parametrize("page", [page for page in MANUAL if blocks(page)], ids=name)
def test_every_example_parses(page):
    for language, code, _ in blocks(page):
        if language == "python":
            compile(code, name(page), "exec")
        else:
            assert subprocess.run(["bash", "-n"], input=code, text=True, check=False).returncode == 0, code


@pytest.mark.parametrize("page", [page for page in MANUAL if any(runs for *_, runs in blocks(page))], ids=name)
def test_examples_run(page, cluster, tmp_path, monkeypatch):
    for _, code, runs in blocks(page):
        assert not (runs and BEYOND_THE_SANDBOX.search(code)), f"mark this block <!-- not run: the reason -->\n{code}"
    shutil.copytree(ROOT / "examples", tmp_path / "examples")
    (tmp_path / "cluster").mkdir()
    for file in ("client.toml", "cluster.pub", "audit.key", "ca.pem"):
        shutil.copy(cluster.folder / file, tmp_path / "cluster")
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("EFFACE_CONFIG", str(tmp_path / "cluster"))
    monkeypatch.setenv("PATH", str(Path(sys.executable).parent), prepend=os.pathsep)
    tenant = f"docs-{uuid.uuid4().hex}"
    python_variables = {}
    (tmp_path / "variables.sh").touch()
    for language, code, runs in blocks(page):
        code = re.sub(r"\bacme\b", tenant, code)
        if runs and language == "python":
            exec(compile(code, name(page), "exec"), python_variables)
        elif runs:
            script = f"source variables.sh; set -aeo pipefail\n{code}\nexport -p > {tmp_path}/variables.sh"
            shell = subprocess.run(["bash", "-c", script], input="", capture_output=True, text=True, check=False)
            assert shell.returncode == 0, f"{code}\n{shell.stdout}\n{shell.stderr}"


def test_every_command_and_exit_code_is_in_the_reference():
    reference = (ROOT / "docs/cli.md").read_text()
    assert [command for command in COMMANDS if f"`efface {command}" not in reference] == []
    assert [code for code in Exit if f"| {code:d} |" not in reference] == []


def test_every_setting_is_in_the_reference():
    reference = (ROOT / "docs/configuration.md").read_text()
    assert [key for key in Settings.__struct_fields__ if f"`{key}`" not in reference] == []


def test_the_readme_lists_every_page():
    index = (ROOT / "README.md").read_text().partition("## Documents")[2]
    assert [page for page in map(name, MANUAL[1:]) if f"({page})" not in index] == []
