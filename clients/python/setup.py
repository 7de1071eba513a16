"""Adds the code that protoc generates to the package."""

import subprocess

from setuptools import setup
from setuptools.command.build_py import build_py


class BuildWithMessages(build_py):
    def run(self) -> None:
        super().run()
        files = [f"tally/v1/{name}.proto" for name in ("common", "follow", "ledger", "ledger_command", "log", "proof", "submit")]
        outputs = [f"--python_out={self.build_lib}", f"--pyi_out={self.build_lib}"]
        subprocess.run(["protoc", "--proto_path=../../proto", *outputs, *files], check=True)


setup(cmdclass={"build_py": BuildWithMessages})
