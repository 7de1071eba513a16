# guarded-reference: a spreadsheet's guard paid a bill twice

- **Found by** a model that tried the bug reports of other systems.
- **How it showed.** A bill was paid under `'112233-44556603` or `="000401"`, and again under the plain reference, with exit 0.
- **Cause.** Only an apostrophe before digits was known as a guard.
- **Fix.** One rule for CSV and JSON Lines: no mark at either end, and nothing invisible. A batch that an earlier release began goes on with the references that it has.
- **Test.** `TestAReferenceHasOneSpelling`.
