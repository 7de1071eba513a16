# Reads the output of go test, and prints a line for each package that failed. A report for each follows: its first panic,
# race report or crash of the detector, or else its first failure, or else its last lines.
# The lines come first because a reader of the log may be shown only the start of this summary.
function forget() { failed = report = crash = ""; left = lines = 0 }

function last_lines(    i, text) {
  for (i = (lines > 12 ? lines - 12 : 0); i < lines; i++) text = text recent[i % 12] "\n"
  return text
}

FNR == 1 || /^(ok  \t|== )/ { forget() }
/^(ok  \t|\?   \t|== |FAIL$)/ { next }
/^FAIL\t/ {
  lane = FILENAME
  gsub(/.*\/|\.log$/, "", lane)
  cause = crash != "" ? " (" crash ")" : failed == "" && lines > 0 ? " (" recent[(lines - 1) % 12] ")" : ""
  printf "== %s: %s failed:%s%s %s\n", lane, $2, substr(failed, 1, 600), cause, substr($0, length($1 $2) + 3)
  reports = reports "== the report of " $2 " in " lane ":\n" (report != "" ? report : last_lines())
  forget()
  next
}
{ line = substr($0, 1, 300); recent[lines++ % 12] = line }
/^--- FAIL: / {
  if (failed == "" && crash == "") left = 12
  failed = failed " " $3
}
crash == "" && /^[ \t]*(panic: |fatal error: |SIG[A-Z]+: )|WARNING: DATA RACE|has a data race:|ThreadSanitizer/ { report = ""; crash = line; left = 50 }
left > 0 { report = report line "\n"; left-- }
END { printf "%s", reports }
