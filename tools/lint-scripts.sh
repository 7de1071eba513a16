#!/usr/bin/env bash
# Lints the scripts and pages, and checks the types of their JavaScript. The clients' types need their dependencies, so .ci/run clients checks those.
set -euo pipefail
cd "$(dirname "$0")/.."
source tools/install-linters.sh
PATH=$linters/bin:$PATH
status=0

git ls-files '*.sh' .ci ':!*.awk' | xargs shellcheck --external-sources --shell bash || status=1
git ls-files '*.py' | xargs -r ruff check --no-cache --select E9,F --ignore F403,F405 || status=1
git ls-files '*.js' '*.mjs' '*.css' | xargs biome lint || status=1
git ls-files '*.js' '*.mjs' ':!*.test.mjs' ':!*/testdata/*' ':!clients/node' |
  xargs node "$linters/lib/node_modules/typescript/bin/tsc" --noEmit --allowJs --checkJs --skipLibCheck \
    --target esnext --module preserve --typeRoots "$linters/types/node_modules/@types" || status=1
exit "$status"
