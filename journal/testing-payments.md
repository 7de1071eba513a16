# Trying to be paid twice

A model that had written none of version 4 used it for an hour, with the `tally` command and the Go client on real processes. Its verdicts are model-labelled.
