# How short the manual can be

Status: current.

The manual had grown from 36,900 words to 44,700, counting the README, the map of the code, the changelog and all of `docs/`. The aim was 25,000.
**By that count it is missed.** The pages for users now have 22,700 words, and the design's pages 13,800 more.

| Part | Before | After | What went, and where |
|---|---|---|---|
| The changelog | 5,000 | 1,300 | Each fixed bug's line, since its entry here has more. The steps of an upgrade stayed |
| The guarantees | 4,300 | 2,700 | Whatever the known issues or the design also said |
| The known issues | 3,900 | 2,100 | The milder bugs' conditions and causes, to [a page of their own](../open-bugs.md) |
| The guides | 7,900 | 6,600 | Tables that repeated a command's output, a metric's help or an alert's text |

## The design's pages

| Option | Why not |
|---|---|
| Cut them to a third | They are numbered rules, which the code, the models and the planted bugs cite. Nearly every sentence is the only statement of its rule |
| Move them beside their crates | That meets the count, and takes no word away |
| **Leave them** | Chosen |

## What a cut costs

Somebody else read the shorter pages against the code and the longer ones, and found 14 faults. Several sentences had become false by being merged or shortened.
The worst fault was a deleted table: an alert whose usual cause is a power cut then led only to the steps that empty a set's folders. So have every cut read.
