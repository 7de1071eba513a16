# The Node client booked bytes as a number

- **Found by** a model tester, [among odd values](../testing-reads-and-clients.md).
- **How it showed.** `execute` booked an amount that was a `Uint8Array` whose base64 is all digits. The types forbid that, but plain JavaScript does not check them.
- **Cause.** Bytes became their base64 text in any field, and that text was then judged as the caller's own.
- **Fix.** Bytes are refused in every field that does not hold bytes.
- **Test.** `TestANumberInATextIsPlainDigits` in `clients/conformance`.
