# vaults-13: an S3 endpoint in the environment was ignored

**Found by** a model tester of the archive on S3 servers and in folders, as a lead.

**How it showed.** With `AWS_ENDPOINT_URL` set and only a region in the location, the location opened with no word, as one of Amazon's service.

**Cause.** The location's endpoint overwrote the SDK's, even when it had none.

**Fix.** Such a location is refused, also for `AWS_ENDPOINT_URL_S3` and a profile's `endpoint_url`. Honouring them would give one logged place a different meaning on each host, and move existing archives.

**Test.** `TestAnEndpointOutsideTheLocationIsRefused` in `internal/storage/archive/bucket`.

**Cost.** A host with such a setting and an archive at Amazon needs `AWS_IGNORE_CONFIGURED_ENDPOINT_URLS=true`.
