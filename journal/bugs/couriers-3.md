# couriers-3: a short pause on a quiet log made a relay `slow`

**Found by** a model tester of the feed's newest fixes.

**How it showed.** A relay was paused for 2.5 s on an idle cluster, and was `slow` 4.5 s after it went on.

**Cause.** A parent counts as late until eight chunks have come on time, which takes 10 s on an idle log. Its children complained after 5 s.

**Fix.** A child complains only while the parent has its full marks, so not after a chunk that came on time.

**Test.** `TestOnlyAParentThatIsStillLateIsComplainedOf` in `internal/feed/route`.

**Cost.** A relay that misses under one chunk in five may escape complaints. Not measured. Learners of the last release complain as before.
