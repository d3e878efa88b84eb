"""What the tests on real clusters share."""

import contextlib
import errno
import json
import os
import shutil
import time
from pathlib import Path

from efface.base.config import trust
from efface.proof.check import check, parse
from efface.proof.documents import Certificate

QUICK = {"shards": 3, "purge_interval_s": 0.2, "workers": 1, "stores": 1}


def ticket(name, *subjects, text=None):
    return {
        "id": f"id-{name}-end",
        "subjects": subjects,
        "chunks": [{"text": text or f"words{name}end", "vector": [1, 2]}],
    }


def summary(name, *parents):
    return {"id": name, "kind": "summary", "recipe": "summary", "parents": [{"record": f"id-{p}-end"} for p in parents]}


def until(look, patience_s=90):
    deadline_s = time.monotonic() + patience_s
    while not (found := look()):
        assert time.monotonic() < deadline_s, "it did not happen in time"
        time.sleep(0.05)
    return found


def contents(folder):
    """Each file's path and bytes. A running node may delete files and folders meanwhile, which would fail `rglob`."""
    for parent, _, names in os.walk(folder):
        for path in (Path(parent, name) for name in names):
            with contextlib.suppress(FileNotFoundError):
                if path.is_file():
                    yield path, path.read_bytes()


def files_with(folder, text):
    return [path for path, content in contents(folder) if text.encode() in content]


def copy_of(folder, target):
    """Of a place that is in use, whose drafts come and go."""
    return shutil.copytree(folder, target, ignore=shutil.ignore_patterns("swaps", "drafts"))


def mount_again(aside, place):
    """As a mount does, it covers the folders that a task under way has made since the place went."""
    while aside.exists():
        shutil.rmtree(place, ignore_errors=True)
        try:
            aside.rename(place)
        except OSError as error:
            if error.errno != errno.ENOTEMPTY:
                raise


def checked(certificate, folder):
    """The certificate's custodians, by name, once it has been found valid."""
    parsed = parse(json.dumps(certificate).encode(), Certificate)
    check(parsed, trust.decode((folder / "cluster.pub").read_bytes()))
    return {custodian.name: custodian for custodian in parsed.custodians}


def erase(client, folder, tenant, target):
    """Returns the certificate and its custodians."""
    (erasure,) = client.erase(tenant, target).wait(90)
    certificate = client.certificate(erasure.id)
    return certificate, checked(certificate, folder)
