"""Installs a pinned pip into the running interpreter's environment, for Pythons that come without ensurepip."""

import hashlib
import os
import re
import subprocess
import sys
import tempfile
from pathlib import Path
from urllib.parse import urljoin
from urllib.request import urlopen

WHEEL = "pip-26.3.1-py3-none-any.whl"
SHA256 = "5a08f47025d7d2502ca1434017098ba9ad26ab253cbfde8065aa4accc0d22afb"
ADVICE = "Install Python's venv package (python3-venv on Debian and Ubuntu), and run ./dev again."


def fetch() -> bytes:
    index = os.environ.get("PIP_INDEX_URL", "https://pypi.org/simple").rstrip("/")
    with urlopen(f"{index}/pip/", timeout=60) as page:
        link = re.search(rf'href="([^"]*{re.escape(WHEEL)})[#"]', page.read().decode())
    if link is None:
        sys.exit(f"The package index does not list {WHEEL}. {ADVICE}")
    with urlopen(urljoin(page.url, link[1]), timeout=60) as download:
        return download.read()


def main() -> None:
    try:
        content = fetch()
    except (OSError, ValueError) as error:
        sys.exit(f"Cannot download pip: {error}. {ADVICE}")
    if hashlib.sha256(content).hexdigest() != SHA256:
        sys.exit(f"The download of {WHEEL} has the wrong checksum. {ADVICE}")
    with tempfile.TemporaryDirectory() as folder:
        wheel = Path(folder, WHEEL)
        wheel.write_bytes(content)
        subprocess.run([sys.executable, wheel / "pip", "install", "--quiet", "--no-index", wheel], check=True)


if __name__ == "__main__":
    main()
