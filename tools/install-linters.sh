# shellcheck shell=bash
# Source this file to install the linters and type checkers of the languages other than Go, in the folder $linters.
# They come from conda-forge, which takes micromamba, and the types of Node from npm.
# The versions are fixed, so that a new release fails no change.

conda_packages=(shellcheck=0.11.0 ruff=0.16.9 biome=2.4.10 typescript=5.9.3)
node_types=@types/node@20.19.9
linters="${XDG_CACHE_HOME:-$HOME/.cache}/tally-test-programs/linters-$(cksum <<<"${conda_packages[*]} $node_types" | cut -d ' ' -f 1)"
[[ -x $linters/bin/shellcheck ]] || micromamba create --yes --quiet --prefix "$linters" --override-channels --channel conda-forge "${conda_packages[@]}"
[[ -d $linters/types/node_modules/@types/node ]] || PATH=$linters/bin:$PATH npm install --silent --no-audit --no-fund --prefix "$linters/types" "$node_types"
