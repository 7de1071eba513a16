# Which answers of S3 count

## The problem

Trials with SeaweedFS behind nginx and a relay showed three faults at 9981875a.

- A listing that was marked truncated, with no token, passed for a whole one. An alarm offered to give up intact entries, and an audit of a damaged archive exited 0, "sound" up to 20,480 of 45,056 entries.
- A gateway that ignored `Range` made entry 100 "damaged or tampered with", after the nodes had pruned it.
- A proxy that rewrote `Accept-Encoding` broke every signature.

The cause is one. The code took a success status for the answer that it had asked for, and then judged the archive by it.

## The rule

An answer must itself show that it is whole, and is the one asked for. Otherwise it is an error that is neither "missing" nor "damaged".

Ten tests against mocks were written first, and all failed. They found more of the kind than the trials had:

| Answer | What it had passed for |
|---|---|
| 200 with no body, or a proxy's HTML page, to a listing | An empty folder. The SDK parses both with no error. |
| A repeated token, or a reply in the first version of the API | The end of the listing |
| A range that is rounded, or shortened | Other bytes, or the object's end |
| 416 for a range that runs past the object's end | An empty object |
| A body that ends with the connection | A short object |
| A proxy's 200 to a write | A stored object |
| A proxy's 503 | An unreadable object |

## Options

| Question | Options | Choice |
|---|---|---|
| An ignored `Range` | Refuse, or skip to the offset | Skip. HTTP allows it, and nodes may have pruned before the gateway changed. |
| Telling an object from a proxy's page | Refuse `text/html`, or demand an `ETag` | The `ETag`, since a page may be of any type. A write with none is read back and not refused, since that costs only a request. |
| A listing that lags and does not say so | Trust it, or ask by name | Ask by name, before anything is called missing or last. A sound archive pays a small read for "last", and none for "missing". |
| A loss of thousands of packs | Ask for each at every check, or once | Once, 32 at a time. The first pack of the run is asked for every time. |
| Signed headers | Drop `Accept-Encoding`, or sign only what version 4 demands | The second. A cache also drops `Range` and `If-None-Match`, and answers are checked anyway. |

The search for an unlisted end takes doubling steps. By calculation, a walk of one pack at a time, at 30 ms a request, would not catch a writer at 450,000 entries a second.

## What is left

A listing that still shows a deleted object is believed by the periodic check, until that pack's turn. No deletion rests on a listing. Amazon's own service was not tried.
