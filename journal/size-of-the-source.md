# Why the source did not shrink

**The aim was that format 9, with its new features, should be no larger than 0.8.0. We missed it: `internal` grew from 168,000 lines to nearly 180,000, without its tests.** Very little of that is repeated or dead.

## The problem

The source had grown from 96,000 lines to 168,000 within two releases, mostly because each bug got a mechanism of its own. A reading of 82e5cbd1 listed what could go, and estimated 5,100 lines for five changes.

| change | the estimate, in lines | what happened |
| --- | --- | --- |
| Stop serving at formats 6 and 7. | 2,200 | [Done](one-live-format.md). All 28 files that spoke only format 6 have gone. |
| Give keys and withdrawals one home. | 1,000 | [Done](one-home-for-keys.md), with [closed accounts](closed-accounts.md). A cluster at format 8 still needs some of the old code. |
| Make the path of a request one pipeline. | 1,200 | [It has fewer mechanisms, and more lines](pipeline.md#the-design). |
| Give restores and seeds one loading state. | 400 | [Not built](loading-state.md), since the old stored marks would all have had to stay. |
| Identify peers by their IDs, and not by their addresses. | 300 | Not built. |

In all, about 14,000 lines were removed and 26,000 were added. Half of the growth is in four places.

| folder | growth, in lines | what it gained |
| --- | --- | --- |
| `internal/cli` | 1,600 | `strake apply`, and the commands for encryption, hard disks and Kubernetes |
| `internal/partition` | 1,500 | the balancer's rules for large clusters, and the new request path |
| `internal/stream` | 1,400 | encryption and hard disks |
| `internal/tools` | 1,300 | a generator that reports its own state, and further checks |

## Looking for waste

We expected a source of this size to hold much copied code. It does not.

- **Repeated code.** A search of the whole tree found 831 pairs of places that share six lines or their shape. The 70 longest were imports, tables of constants, and tests. Without imports and tests, only three pairs share five significant lines to the letter. Each is the opening of two neighbouring functions, and joining them would save fewer lines than it added.
- **Dead code.** `deadcode` found eleven functions that the program cannot reach on Linux. Five serve other systems, and the other six serve the tests or `make bench`.

So the size is in mechanisms and not in text, and only retiring a mechanism reduces it. The next that can go are the files whose names end in `_format8.go`, once no node serves at that format.
