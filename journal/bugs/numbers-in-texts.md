# connectors-4: Python booked "12.00" as 12 cents

- **Found by** a model tester.
- **How it showed.** `execute` booked `"12.00"` as 12, and rounded `"9007199254740993.0"`. The new test showed that Node had the like, with texts such as `"0x10"`.
- **Cause.** Both passed any text to protobuf's reader of JSON, which goes through `float`, `BigInt` or `Number`.
- **Fix.** Both walk the command with its descriptor, and an integer's field takes only an integer or ASCII digits. A list of names would not do, since `paid`, `hold` and `limit` are numbers in only some messages. Java takes only `long`. All three already refused a hold's index, and a cursor that is a bare number.
- **Test.** `TestANumberInATextIsPlainDigits` in `clients/conformance`.
