#!/usr/bin/env bash
# Lints and builds the Python client, and installs it in a folder with the two programs that the conformance suite runs.
# The python on PATH must have the client's dependencies, setuptools, ruff and mypy.
set -euo pipefail
out=$(realpath "$1")
cd "$(dirname "$0")/.."

ruff check --quiet --no-cache
ruff format --check --quiet --no-cache
mkdir -p "$out/build/clients/python"
cp -r pyproject.toml setup.py src "$out/build/clients/python"
cp -r ../../proto "$out/build"
cp conformance/driver.py "$out"
python -m pip wheel --quiet --no-index --no-deps --no-build-isolation --wheel-dir "$out" "$out/build/clients/python"
python -m pip install --quiet --no-index --no-deps --root-user-action ignore --target "$out/site" "$out"/*.whl
rm -r "$out/build"
mypy --cache-dir /dev/null --no-error-summary "$out/site/tally" "$out/driver.py"

printf '#!/bin/bash\nPYTHONPATH=%q exec %q "$@"\n' "$out/site" "$(command -v python)" >"$out/run"
printf '#!/bin/bash\nexec %q %q\n' "$out/run" "$out/driver.py" >"$out/driver"
chmod +x "$out/driver" "$out/run"
