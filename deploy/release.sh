#!/usr/bin/env bash
# Builds the release archives and their checksums, and prints their paths. The same commit gives the same bytes.
# Nodes run on Linux. The archives for macOS and Windows are for the command's client and operator side.
# Usage: deploy/release.sh [OUTPUT_FOLDER [SYSTEM-PROCESSOR...]]
set -euo pipefail
out=$(realpath -m "${1:-$(dirname "$0")/../dist}")
targets=("${@:2}")
((${#targets[@]})) || targets=(linux-amd64 linux-arm64 darwin-amd64 darwin-arm64 windows-amd64)
cd "$(dirname "$0")/.."

version=$(git describe --tags --always --dirty)
date=$(git log -1 --format=%ct)
stage=$(mktemp -d)
trap 'rm -rf "$stage"' EXIT
mkdir -p "$out"

for target in "${targets[@]}"; do
  name=tally-$version-$target
  mkdir "$stage/$name"
  CGO_ENABLED=0 GOOS=${target%-*} GOARCH=${target#*-} go build -trimpath -o "$stage/$name/" ./cmd/tally
  # The pages link into the source, and the clients are built from it.
  git ls-files -z ':!internal/*/testdata/*' | xargs -0 cp --parents --target-directory "$stage/$name"
  # Windows has had its own tar since version 10.
  tar --directory "$stage" --sort=name --owner=0 --group=0 --numeric-owner --mode=go=rX \
    --mtime="@$date" --create "$name" | gzip --no-name >"$out/$name.tar.gz"
  (cd "$out" && sha256sum "$name.tar.gz" >"$name.tar.gz.sha256")
  echo "$out/$name.tar.gz"
done
