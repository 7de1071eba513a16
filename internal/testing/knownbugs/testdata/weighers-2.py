#!/usr/bin/env python3
"""Account 101,500 is to get 1.2E+03, and the row has no quotes."""
import os
import subprocess
import sys
import tempfile

with tempfile.NamedTemporaryFile("w", suffix=".csv") as file:
    print("from,to,amount,memo\n7000,101,500,1.2E+03", file=file, flush=True)
    done = subprocess.run([os.environ["TALLY"], "bulk", file.name, "--dry-run"], check=False)
sys.exit(1 if done.returncode == 0 else 0)
