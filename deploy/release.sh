#!/usr/bin/env bash
# Builds dist/tally-VERSION-linux-ARCH.tar.gz and its checksum. The same commit gives the same bytes.
# Usage: deploy/release.sh [OUTPUT_FOLDER]    Set GOARCH to build for another processor.
set -euo pipefail
out=$(realpath -m "${1:-$(dirname "$0")/../dist}")
cd "$(dirname "$0")/.."

name="tally-$(git describe --tags --always --dirty)-linux-$(go env GOARCH)"
stage=$(mktemp -d)
trap 'rm -rf "$stage"' EXIT
mkdir -p "$out" "$stage/$name"

CGO_ENABLED=0 GOOS=linux go build -trimpath -o "$stage/$name/tally" ./cmd/tally
git ls-files -z README.md docs deploy proto examples ':!deploy/*.go' ':!deploy/release.sh' | xargs -0 cp --parents --target-directory "$stage/$name"

tar --directory "$stage" --sort=name --owner=0 --group=0 --numeric-owner --mode=go=rX \
  --mtime="@$(git log -1 --format=%ct)" --create "$name" | gzip --no-name >"$out/$name.tar.gz"
(cd "$out" && sha256sum "$name.tar.gz" >"$name.tar.gz.sha256")
echo "$out/$name.tar.gz"
