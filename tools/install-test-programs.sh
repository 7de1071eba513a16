# shellcheck shell=bash
# Source this file to put on PATH the outside programs that some tests use. What is missing is installed
# from Debian (which takes root) or from conda-forge (which takes micromamba).

debian_packages=()
for pair in curl:curl chromium:chromium prometheus:prometheus promtool:prometheus node:nodejs systemd-analyze:systemd unshare:util-linux ip:iproute2 python3:python3; do
  command -v "${pair%%:*}" >/dev/null || debian_packages+=("${pair#*:}")
done
compgen -G '/usr/lib/postgresql/*/bin/postgres' >/dev/null || debian_packages+=(postgresql)
if ((${#debian_packages[@]})); then
  apt-get update -qq
  DEBIAN_FRONTEND=noninteractive apt-get install -y -qq --no-install-recommends "${debian_packages[@]}" >/dev/null
fi

for pair in grpcurl:grpcurl weed:seaweedfs; do
  prefix="${XDG_CACHE_HOME:-$HOME/.cache}/tally-test-programs/${pair#*:}"
  PATH="$PATH:$prefix/bin"
  command -v "${pair%%:*}" >/dev/null || micromamba create --yes --quiet --prefix "$prefix" --override-channels --channel conda-forge "${pair#*:}"
done
export PATH
