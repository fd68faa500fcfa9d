# Uploads as wholes

## The problem

[A crowd of uploads completed none](bugs/crowd-completes-no-upload.md) on slow disks. On sound ones all advanced together, so clients that gave up after 20 s wasted nearly all that was stored.
On 600 nodes [half of the attempts were refused](crowds-of-uploads.md#why-half-of-the-attempts-are-refused) after their bodies had been sent, and came back 20 ms later.

One promise bounds every design. A write is logged within 10 s of its last byte reaching the machine, and a socket may swallow several megabytes unread. So no queue may keep an upload for much longer than 7 s, and a crowd that needs longer must be refused somewhere.

## The options

Only the chosen ones were built. The others were dropped for the reasons given.

| question | option | verdict |
| --- | --- | --- |
| Where do uploads wait? | At the owner, which is asked before the body is read. | Its credit would be held at the client's pace, and every upload would pay a round trip. |
| | For the memory of all their chunks. | Thousands of slow clients would each hold 12 MiB until they were found slow. |
| | For one of a fixed number of places. | Sixteen clients of 5 MB/s would hold a front-end to 80 MB/s. |
| | **At a gate that counts the chunk which a quick client is about to send, and the chunks on their way to owners.** | A client that falls 25 ms behind 16 MiB/s stops counting for what it has yet to send. So the gate is shut only while this side is the slower. |
| Who goes next? | The order of arrival. | A retry would go to the back, which is the lottery of [starved-upload](bugs/starved-upload.md). |
| | **Whoever holds least, by account, range and blob, and then the oldest. A refused upload keeps its turn.** | The owner's record of turns is reused. |
| What about many front-ends, each with a few uploads? | Every chunk carries its upload's age. | An upload of 5 GB would shut out all later ones for minutes, and the age would distort the queue that the balancer is told of. |
| | **A flag on the last 32 MiB of an upload that is partly stored.** | Those go first, so the owner begins another only when none of them waits. |
| When is a refusal sent? | At once, or with `Expect: 100-continue` in place of the interim answer. | The client comes back with the whole body, and is refused again. No SDK sends that header by default, and those that do wait for a second at most. |
| | **About 5 s after the upload came, once its memory is free.** | The owner's queue is longer than 7 s and the turn is kept, so the upload ends no later. |

The gate replaces the wait of each chunk for the pool `forwarded`, which served all uploads in turn.

## Results

| case | before | after |
| --- | --- | --- |
| 200 clients, 8 MiB, syncs of 0.1 s, on three cores | none in 120 s, with 1,344 MB stored | 40 in 16 s, with 348 MB stored for their 335 |
| 1,000 clients, 4 MiB, sound disks, for 12 s on busy cores | 27, with 785 MB stored for their 113 | 218, with 958 MB stored for their 914 |

Each is one run. The second row's later build also has [the changes to credit](credit-at-the-limits.md#on-real-processes), whose entry times both together on a quiet machine.

The gate first had half of the transfers' memory, which is exactly what their fair shares add up to. An upload that began while another was ending then split its chunk, and a test failed under the race detector. It now has a third.

## What is left

The gate does not hold [a crowd of slow clients](bugs/paced-crowd-passes-gate.md), whose uploads still advance together and can be refused halfway.

A refused upload's body is still read and thrown away, since a client that is sending hears no answer. Uploads of over 32 MiB advance together in their middles, though none is refused there until it has waited for a minute.
