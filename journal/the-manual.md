# A manual without limits on its length

**No test limits the manual's words any more. Its pages are kept short by leaving things out, and by moving history here.**

## The problem

At 82e5cbd1 a test allowed the README 900 words, and the pages outside `docs/reference` 23,600. It left out the known issues, so that no limit could hide a bug. We had expected it to make us cut what mattered least. It did three other things.

- **Sentences were compressed until they were riddles.** "A write takes no place more than 10 s after its last byte reached the front-end's machine" meant that a write which is not logged within 10 s is never applied.
- **Text moved to where there was no limit.** The reference reached 39,000 words. Two fifths of the README was a list of 26 bugs, by names that it never explained.
- **Private words saved space,** such as *warden*, *barren* and *standing*, and a reader had to learn them all.

## What changed

| page | before | now |
| --- | --- | --- |
| The README | a list of bugs by name | what Strake is, how to run it, and the open bugs in a few lines, grouped by their harm |
| The guarantees | 3,800 words of exceptions and mechanisms | five promises and their assumptions first, with the exact rules on clocks and coordinators in the reference |
| The changelog | each fix linked to its story, and a table of past harm | steps, in the order in which an operator takes them; the harm is in [an advisory](../docs/advisory.md), and the stories are in [the bugs' files](bugs/README.md) |
| Performance | figures of many builds | one build, with the earlier ones in this journal |
| The index of bugs | in the order of the searches that found them | by subsystem |

A higher limit was the other option. We rejected it because a count cannot tell a page that omits from one that compresses.

Tests still check what a program can: that links lead somewhere, that each open bug is listed, that the reference matches the code, and that [retired words](names.md) stay out.

## What it did not cure

Dropping the limit did not stop the changelog from growing as a diary. Each fix added a line with a link to its story, and it went from 5,500 words to 6,600 before it was put in order.
Nor does a test notice a true sentence that a later change has made false. Reading the pages against the program is still the only check of that.
