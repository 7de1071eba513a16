// Package releases tests that this build runs on what each release stored. The release's own program,
// built from the repository's history, writes the data.
package releases
