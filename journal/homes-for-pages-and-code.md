# Homes for pages and for code

## The manual
`docs/` had 70,800 words, and the aim was 50,000 with nothing lost. An earlier rewrite had cut 6,000 and stopped, since 27,000 of the rest are exact specifications.

| Option | Result |
|---|---|
| Cut the specifications by a third | Not done. Each sentence is a rule that a second implementation needs, and the old versions' rules must replay for ever. |
| Remove what pages repeat | A search for sentences that share over 40% of their words found few true repeats. Most are the concepts page introducing a subject. Removing them saved about a hundred words. |
| Rewrite the remaining pages | The ledger, the members' guide, the export, the API, the promises, the known issues and the learners became clearer, and **no shorter**: 13,188 words became 13,231. |
| Sort the pages by their readers | Chosen. The specifications went to `spec/`, and the lab and the checker to `contributing/`. |

So the manual fell to 39,900 words by moving, and the three folders together are as long as before. A user or an operator no longer meets the other 31,000.

Our wrong guess was that the pages were wordy. They were too terse: a sentence named its subject as "one" or "that", or a row held three faults. Naming the subject costs the words that removing a repeat saves.
The real cuts were history: the sixth release's list of fixes (1,500 words), and the figures of old builds.

## The code
| What left | For | What stays behind |
|---|---|---|
| The steps of `upgrade finish`, from `cli` | `ops/upgrade` | Flags, printing and exit codes |
| Issuing and revoking, from `cli` | `site.Session` | Finding the admin's settings. `renew`, `rotate-ca` and `invite` still order their own few steps. |
| Salvage, from `Store` | `store.CutFolder` | The listing of such folders, and the fragments of lost packs, which need the store's trees |
| The batches' rows and look-ups, from the ledger's `book` | `batchTable` | The rules that judge a run and its lines, which book payments and depend on the version |

A search for repeated runs of six lines found 1,293 pairs. With generated code, tests, imports and lists of constants left out, 47 remained. Three were alike to the letter: two short preambles, and a piece of the checker, which shares no code with the product on purpose. The rest are codecs and declarations of one shape, so none was merged.
