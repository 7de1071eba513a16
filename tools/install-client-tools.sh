# shellcheck shell=bash
# Source this file to put on PATH what builds and lints the clients in other languages. What is missing is installed
# from Debian (which takes root) or from conda-forge (which takes micromamba).

java_packages=(openjdk-17-jdk-headless maven checkstyle protobuf-compiler libprotobuf-java libgoogle-gson-java libbcprov-java
  libsurefire-java libmaven-{compiler,exec,install,jar,resources}-plugin-java)
if ! dpkg --status "${java_packages[@]}" >/dev/null 2>&1; then
  apt-get update -qq
  DEBIAN_FRONTEND=noninteractive apt-get install -y -qq --no-install-recommends --no-upgrade "${java_packages[@]}" >/dev/null
fi

# The versions are fixed, so that a new release fails no change. Another list gets another folder.
conda_packages=(python=3.11 pip=26.2 setuptools=84.0 cryptography=50.0 protobuf=7.35 python-socks=2.8 types-protobuf=7.34.1 ruff=0.16.9 mypy=2.3.0 nodejs=20)
prefix="${XDG_CACHE_HOME:-$HOME/.cache}/tally-test-programs/clients-$(cksum <<<"${conda_packages[*]}" | cut -d ' ' -f 1)"
[[ -x $prefix/bin/mypy ]] || micromamba create --yes --quiet --prefix "$prefix" --override-channels --channel conda-forge "${conda_packages[@]}"
export PATH="$prefix/bin:$PATH"
