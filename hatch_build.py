"""Compiles the kernel whenever the package is built or installed."""

import runpy
import sysconfig
from pathlib import Path
from typing import Any

from hatchling.builders.hooks.plugin.interface import BuildHookInterface

_kernel = runpy.run_path(str(Path(__file__).parent / "src/efface/engine/native/build.py"))


class KernelHook(BuildHookInterface):
    def dependencies(self) -> list[str]:
        return [] if _kernel["system_compiler"]() else ["ziglang>=0.13"]

    def initialize(self, version: str, build_data: dict[str, Any]) -> None:
        build_data["artifacts"] += [str(path.relative_to(self.root)) for path in _kernel["build"]()]
        build_data["pure_python"] = False
        build_data["tag"] = "py3-none-" + sysconfig.get_platform().replace("-", "_")
