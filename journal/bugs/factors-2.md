# factors-2: a quoted memo of two lines was refused as ditto marks

**Found by** a model tester that tried the fixes made since e0dc65d7, on real processes. No release has it.

**How it showed.** Under `type,memo,from,to,amount`, both halves of one sound row passed for rows.

**Cause.** The fix of [tellers-6](tellers-6.md) took a type, or two numbers, for a row.

**Fix.** A line that ends before its accounts or its amount is no payment.

**Test.** `TestStrayQuotesDropNoRow` fails without the fix.

**Cost.** None.
