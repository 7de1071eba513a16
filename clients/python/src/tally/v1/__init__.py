"""The messages of proto/tally/v1. Building the package generates them."""
