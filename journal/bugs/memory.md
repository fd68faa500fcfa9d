# memory: requests for large answers, or thousands for small ones, took a node past its budget

## How it showed

Ten small queries took a node of 256 MiB to 3 GiB. So did honest crowds that asked for large pages or rows, and downloads of a blob with many pieces.
Refusals that quoted a long request, and XML with millions of attributes, took several times the budget. A receive that found no memory hid its messages and answered 500.
Thousands of clients that waited for small rows took 1.7 times the budget, and large batches of writes 1.3 times.

## Cause

An owner reserved memory only for scans of over 256 rows, and gave it back before the reply had left. A front-end counted an answer only once it was built,
only for a GET that succeeded, and by an estimate that left out the host, `$select` and escaping. Nobody counted a blob's pieces.

Profiles showed the rest. An owner counted 4 KiB for a command that waited for a disk, and its stack took 16. A front-end counted 24 KiB for a connection, and one that waited took about 32.
A batch kept every buffer that it had outgrown, five times its own size. And the shares of a budget add up to more than all of it, yet none gave way when several were in use.

## Fix

- A command whose reply may be long has a `Footprint`, and its request says how much `Room` the front-end has. If that is too little, the owner applies nothing and
  says how much is needed. The request waits for that, holding nothing, and asks again. It starts with what like requests needed lately, if memory is plentiful.
- Every command counts the bytes that it gathers, pieces included, against the owner's new pool `replies`. If that is short, it lets go of its locks and its snapshot,
  waits, and starts again. So a page is still one snapshot, and no lock is held in a wait. The reply keeps its memory until it has been sent.
- A write reserves for its answer before it is applied, and nothing refuses it afterwards. So do batches, and documents before they are decoded.
- A page of entities is counted as it is written, and ends at 8 MiB of JSON. A refusal quotes at most 2 KiB in each text. A `Host` of over 261 bytes is refused, and so is a document with over 65,536 attributes.
- A command counts 20 KiB more while it has a goroutine, in the owner's pool `running`. A connection counts 32 KiB. A batch sizes the buffer of its entities once.
- When an account has used up its share of an owner's commands, those of its ranges that hold few may still have some, out of another eighth of the pool.
- A download keeps its blob's list of pieces for as long as it lasts, and a slow reader its page, so to wait for their memory would not help. When an account has waited 2 s for the memory of an answer, the largest
  answer to a read that is being sent to the account that holds most is broken off, and so on every 2 s. That happens only if the one that waits would still hold less, so no two take turns at it, and never for a caller without a credential.
- After each collection the block cache gives up what the heap needs to stay well within its limit, down to a quarter of its size, and later takes that back.
  The limit itself rises only when less than a sixth of what is live would be left for garbage.

## Tests

`TestNoCrowdTakesANodePastTwiceItsMemory` (slow; eight kinds of request, renames among them), `TestCommandsGatherNoMoreThanTheServerHasMemoryFor`, `TestAWriteWhoseReplyHasNoRoomIsNotApplied`,
`TestAReceiveHidesNoMessageThatThereIsNoMemoryToSend`, `TestAPageEndsByTheLengthOfItsJSONAndLosesNoEntity`, `TestARefusalIsSmallWhateverItQuotes`, `TestAHostLongerThanAnyNameIsRefused`
and `TestADocumentOfCountlessAttributesIsRefused`.
For small rows: `TestThousandsWhoWaitForSmallRowsFitTheBudget` (slow), `TestCommandsThatBlockAreCountedWithTheirStacks` and `TestACacheCedesMemoryAndTakesItBack`.
For batches: `TestABatchKeepsNoOutgrownCopiesOfItsEntities`.
For downloads: `TestThreeOfTheLargestDownloadsDoNotCrowdOutALighterAccount`, `TestSlowReadersOfLargeAnswersGiveWayToALighterAccount`, `TestWhatIsCutDoesNotAllGoToTheHeaviestsOwnQueue` and `TestTheHeaviestAccountsDownloadGivesWayToAnothersAnswer` (slow), which got 503 without the fix.

With 2,000 clients on each of three nodes of 512 MiB, all asking for pages of 4 MB, the peak fell from 5,187 MiB to 549, and the pages served in 25 s rose from 130 to 6,111.
With 4,096 clients for small rows on nodes of 256 MiB it fell from about 275 to 235, with or without TLS. With 8,000, and 150 ms added to each read of a disk, it fell from 439 to 238.

## Cost

- Protocol: the envelope of a command carries its room, and rpc has the code `TooLarge`.
- Speed, which was not measured: an answer that needs over 32 KiB may take further trips to its owner, when it is larger than the last like it or memory is short.
- Availability: one account can have only about two of the very largest answers in hand at a front-end. Slow readers of those make its other large requests wait, and get 503 after 7 s.
- Availability: a large answer to a read, or a download of a blob of many pieces, may break off, if its account holds the most of a front-end that is short of memory. Its client must ask again.
- Availability: on a node of 256 MiB an account may have about 1,000 commands running or waiting for a disk, and one partition key about 450. More get 503, where five times as many used to wait.
  Both grow with the budget. A front-end has a quarter fewer connections, 2,048 at that size, and reaches its most at 2.3 GiB.
- Speed, which was not measured: a node that is short of memory has a smaller cache, and collects more often.

## Tried and failed

Building each answer to learn its size held the memory, but served only 223 pages: measuring crowded out serving. Stopping early and guessing upwards in steps served none,
since the whole crowd climbed side by side. Now the first to climb tells the others, and a wait ends while there is still time to use what it gets.

To fit 4,096 clients into 128 MiB, the pools were made to follow the budget. Profiles showed that the peak comes with the batches that load the rows, and not with the clients that wait:
there were only about 900 goroutines, and each byte of a batch is held several times, at the front-end and again at the owner. So fewer connections would not help. The machine's load average was 35 to 75.

| change | highest peak, in MiB | why it was not kept |
| --- | --- | --- |
| none | 192, 180 | |
| the buffer of a batch's entities is sized once | 171 | It was kept, and so is in the rows below. |
| `transfers` of 16 MiB | 160 | It is too little. |
| `transfers` of 6 MiB and `answers` of 3, and the owner's pools of 8 | 117 | By reading, one slow upload of a large blob takes 12 MiB, and then shuts out every other account's transfers. |
| a body that is read whole counts six times | 146, 147 | The owner still passes its budget. |
| that, and `uploads` of 8 MiB | 116, 116 | By reading, an owner has room for only one chunk of a blob, so one stalled range stops all large uploads there. |
| that, and `uploads` of 10 MiB | 112, 116, 144 | It fits only at times, and halves the chunks that an owner takes at once. |

## Attempts to break it

These held. 160 clients read pages of 2 MB while eight wrote batches to the same rows, and commands started again over 6,000 times. No page was torn or short,
no batch was applied twice, and none was refused. A front-end that was frozen for 12 s meanwhile did not slow the others.
Five accounts that all asked at once for blobs of 200,000 pieces took a node of 256 MiB to 291.

These broke, and were mended:

- Three long downloads by two accounts took all of a front-end's `answers`, and every other account then got 503 for a blob of 256 KiB. Now the largest answer counts for three tenths
  of a pool, and each must leave a third of its own size free. `TestLongDownloadsLeaveMemoryForOtherAccounts`, `TestNoRoomTakesTheLastOfAPool`.
- The survey before a directory's rename or delete kept the memory of its listing while the walk waited for more. Two dozen renames at once waited for each other until they failed.
  `TestRenamesOfDirectoriesDoNotWaitForEachOthersMemory`.
- While one account waited for memory, every other was refused what it could not wait for, however much was free. `TestARoomGrowsThoughAnotherTenantWaits`.
- A query whose first range had no match could not wait for memory, and got 503 at once. `TestAQueryThatHasFoundNothingYetCanWaitForMemory`.
- One range that was opening or stalled took all of its account's commands at that owner, and the account's healthy ranges there got none.
  `TestStalledRangesLeaveRoomForTheAccountsOtherRanges`. Each further stalled range still halves what is left for them.
  In 300 random runs with up to four greedy accounts, that never took the pool past its size. But an account with many ranges now leaves the others an eighth of it, where it left a quarter.
  Beside four such accounts, a fifth still had 16 running commands in a pool of 12 MiB.
- The buffer that a batch sized once was that of its paths. Its entities still took four to five times their size.

Breaking off held. Of three slow readers, by HTTP/1.1 and 1.0 and each with a write pipelined behind, one was cut. Its client saw that the body was short, and its write was not run.
A connection that had read a large answer and gone on to another request was left alone.
In a search through what each might hold, one account never had another's only download cut, even with the help of anonymous readers. With a third account it could, again and again.
So it can with the largest of several downloads by one account. Such a client must go on from where it was, by a range.

In eight runs on a busy machine, `TestThousandsWhoWaitForSmallRowsFitTheBudget` peaked at 235 to 239 MiB of its 256. That is the runtime's limit and the program's pages, so it hardly varies.
The eight crowds for large answers peaked at 219 to 243, and with a budget of 200 at 177 to 193. The tests of the stacks and of the cache fail if what they test is taken out.

By reading alone: a running command's count is released in one place, when its goroutine ends. It is refused before it runs, so nothing has been applied.
Only what has changed nothing is broken off, so never the answer to a write or a receive. The pool forgets how to do that, under its lock, when the answer's memory is given back, before the connection's next request is begun.
A cut just before that loses the next request's answer, as any broken connection would.
Other long holders are not broken off: slow readers of those answers, copies from a URL, and whatever holds `transfers`. Only their accounts' shares bound those.
The cache leaves evicted slabs to the garbage collector and never uses one again, and its last quarter has room for its largest piece.

## Small budgets

A table's body now counts three times more while it is on its way to its owner. That took the owner of a hundred writers of batches of 3.8 MB from between 375 and 492 MiB to 247 and 261, with a budget of 256 (`TestBatchesAreCountedWithTheirCopies`).
Those two runs had 24 and 48 MiB for such copies, and served 328 and 725 batches; the pool now has 36.
Since [a slow upload holds little](../slow-clients.md), a small front-end's pools could shrink too. With 4,096 clients, nodes of 128 MiB took 115 to 122 in seven runs, where they had taken 175 (`TestThousandsFitASmallBudgetToo`).

The largest batches still took an owner of 128 MiB to between 161 and 176, and to 159 with room for only one batch in `uploads`. A profile had 80 MiB live. Memtables took 31 of it against a share of 16, since three batches
passed the check together, and buffers that waited for reuse counted as live. So under 256 MiB an owner's pools now shrink, down to 10 MiB, and no buffer of over a sixty-fourth of the budget is kept.
Those two gave 124. The program's own pages had grown to 38 MiB, so the heap's limit is also 4 MiB lower, which gave 117 and 119 (`TestTheLargestBatchesFitASmallBudget`, slow).

## A heap that was prepared too far

Two thousand slow transfers took a node of 512 MiB to 558. **We suspected uncounted buffers, and were wrong:** only 260 MiB was live, and Go kept to its limit of 460. But the node asked for huge pages, and touched
them ahead of need, up to its whole budget. Go counts none of those pages until it uses them. So any busy node with a budget of 512 MiB to 8 GiB could pass it by the size of the program.
The prepared part now ends at 85% of the heap's limit, and the same crowd took 493 (`TestAHeapThatIsPreparedAheadFitsTheBudget`, slow).

## One collection that raised the limit

Of seventeen runs of the largest batches with a budget of 128 MiB, sixteen peaked at 117 to 127 MiB, and one at 158. Ten more did not reproduce that, so **its cause is inferred.**
Their traces show 47 to 83 MiB live, and up to 12 MiB allocated during one collection, all of which counts as live. At 84, a single such reading had `limitMemory` raise the limit by half, which with the program's pages makes about 160.

Commit 3a0be1be makes three changes. They were measured only together.

- The limit rises only when eight collections in a row call for it (`TestOnlyALastingShortageRaisesTheMemoryLimit`).
- A batch's buffer doubles as it grows. It had been the owner's largest source of garbage, at four times its own size (`TestALargeBatchLeavesFewOutgrownCopies`).
- A write needs room in the memtables for its own bytes. They had taken 20 MiB of a share of 16 (`TestAWriteNeedsRoomInTheMemtablesForItsOwnBytes`). Such a write gets its 503 a little sooner.

All 32 runs since peaked at 112 to 127 MiB, with a median of 117. With a budget of 256, a hundred writers took their owner to 243, 246 and 247.

## Pages that only the start touched

The margin at 128 MiB stayed thin: the heap may take 84, and the program's own file took 37 to 39. A node that had served nothing already had 36 of those, since every library in the program is initialized, etcd's included, and the kernel maps the neighbours of each page that is touched.
A storage node now releases the file's unchanged pages as it starts, and gets back from the kernel's cache only those that it uses (`TestPagesAreReleasedUnlessTheyHaveBeenChanged`). The heap's limit is the same.

| on four busy cores | the file's pages | the highest node's peak |
| --- | --- | --- |
| the largest batches, before | 37 to 39 MiB | 122, 126, 122, 129 and 135 MiB |
| after | 27 to 29 | 116, 112, 110, 112 and 116 |
| 4,096 clients, before | 38 to 39 | 118 |
| after | 29 | 109 |

The kernel could have reclaimed those pages under pressure, so a machine gains less than its figures for resident memory do. A lower limit for the heap would have cost collections, and was not tried.

## Left

A fault that came once in seventeen runs would also miss 32 runs one time in seven, so those runs alone do not prove the fix of the limit. On busy cores an owner's heap still passes its limit by up to 13 MiB.

A budget of under 128 MiB only shrinks the caches, as the reference says, since the program's own pages take 29. To refuse such budgets would keep a cluster from starting on a small machine.

The rest has not been seen to take a node of 200 MiB or more past its budget.

- No answer counts for more than three tenths of its pool, or the largest could never be served. So up to three at once may hold more than they count for, and the cache gives way to them.
  Five accounts that asked again and again for blobs of 200,000 pieces took a node of 256 MiB to 245.
- The cache learns of a shortage only at the next collection, so the budget is still no hard limit. The `beyond-memory` benchmark, which had 1.7 to 2.2 times the budget, was not run again.
