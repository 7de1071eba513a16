# Reads the output of go test. For each package that failed, prints its failed tests and its first panic or race report,
# or else its first failure.
function forget() { failed = report = ""; crashed = left = 0 }

FNR == 1 || /^(ok  \t|== )/ { forget() }
/^FAIL\t/ {
  lane = FILENAME
  gsub(/.*\/|\.log$/, "", lane)
  printf "== %s: %s failed:%s\n%s", lane, $2, substr(failed, 1, 600), report
  forget()
  next
}
/^--- FAIL: / {
  if (failed == "" && !crashed) left = 12
  failed = failed " " $3
}
!crashed && /^[ \t]*(panic: |fatal error: )|WARNING: DATA RACE|has a data race:/ { report = ""; crashed = 1; left = 50 }
left > 0 { report = report substr($0, 1, 300) "\n"; left-- }
