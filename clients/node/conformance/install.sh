#!/usr/bin/env bash
# Lints and builds the Node client, and installs it in a folder with the two programs that the conformance suite runs.
set -euo pipefail
out=$(realpath "$1")
cd "$(dirname "$0")/.."

mkdir -p "$out/build/clients/node"
cp -r ./*.json eslint.config.js src conformance "$out/build/clients/node"
cp -r ../../proto "$out/build"
cd "$out/build/clients/node"
export npm_config_loglevel=error npm_config_audit=false npm_config_fund=false npm_config_prefer_offline=true npm_config_update_notifier=false
npm ci
npm pack --pack-destination "$out"
npm exec -- tsc --project conformance --outDir "$out"
npm exec -- tsc --noEmit --allowJs --checkJs --skipLibCheck --module nodenext eslint.config.js
npm run lint

# The package finds its dependencies in place, at their locked versions, so that a new release of one fails no change.
npm ci --omit dev
mv node_modules "$out"
cd "$out"
rm -r build
npm install --prefix . ./tally-client-*.tgz
printf '#!/bin/bash\nexec node %q\n' "$out/driver.mjs" >driver
printf '#!/bin/bash\nln -sfn %q . && exec node "$@"\n' "$out/node_modules" >run
chmod +x driver run
