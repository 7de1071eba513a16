#!/usr/bin/env bash
# Writes an overlay that mends Go's runtime for tests that use testing/synctest under the race detector, and prints its path.
# Usage: go test -race -overlay "$(tools/race-overlay.sh FOLDER)" PACKAGES
#
# Go 1.26 runs all the timers of a bubble in one context of the detector, which only one thread may use at a time.
# But a timer that is due is run by whichever goroutine sets or reads it, so two can run at once, and the test binary then
# dies with "ThreadSanitizer: CHECK failed" or SIGSEGV (https://go.dev/issue/78156). The overlay makes them take turns.
set -euo pipefail
folder=$(realpath "${1:?give a folder for the overlay}")
original=$(go env GOROOT)/src/runtime/time.go

# The lock is taken once the timer's own locks are released, since a timer that is running may need those.
sed -e '/^func (t \*timer) unlockAndRun(/,/^}/ {
  /^\tif raceenabled {$/ { N; /running on a system stack/ s/raceenabled/& \&\& bubble == nil/ }
  /^\t\tgp.bubble = bubble$/ i\
    lock(&bubbleTurn)\
    if raceenabled {\
      if bubble.timers.raceCtx == 0 {\
        bubble.timers.raceCtx = racegostart(abi.FuncPCABIInternal((*timers).run) + sys.PCQuantum)\
      }\
      gp.racectx = bubble.timers.raceCtx\
      raceacquirectx(gp.racectx, unsafe.Pointer(t))\
    }
  /^\t\tgp.bubble = nil$/ a unlock(&bubbleTurn)
}' -e '$ a var bubbleTurn mutex' "$original" >"$folder/time.go"

if (($(grep -cE 'bubbleTurn|raceenabled && bubble == nil' "$folder/time.go") != 4)); then
  echo "$original has changed. If the test in tools/testdata/duetimers passes under -race without the overlay, remove the overlay." >&2
  exit 1
fi
printf '{"Replace": {"%s": "%s"}}\n' "$original" "$folder/time.go" >"$folder/overlay.json"
echo "$folder/overlay.json"
