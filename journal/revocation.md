# Revocation needs no clock

**Every command carries the versions of the keys and rules that admitted it, and a change raises the ranges' minimum versions before it returns.** [The design](../docs/design/objects.md#revocation) has the details.

## The problem

A front-end trusted its copy of the keys for 27 s, and its copies of stored policies, public access and CORS rules for 1 s. That had three faults.

- A machine that is paused with its clocks cannot measure those times. Four detectors of pauses narrowed that, and [four tests still showed it](bugs/suspended-write.md). They also cost each anonymous read a round of clock readings: 6.4 ms, against 0.6 with a signature.
- A front-end that could not renew its copy had to refuse everybody. So [losing the first range and the leader](bugs/first-range.md) stopped the cluster.
- An old copy refused new policies for up to a second.

A lone write was also about to stop waiting for other machines' clocks, after which nothing would have stopped a paused front-end's old key.

`TestRevocationIsExactUnderLoadAndFaults` replaces a key and a policy about every 200 ms, while 16 clients use all four front-ends, ranges split, and nodes stall and die. One run of each build gave:

| | sent after their revocation | of those, not refused | answered before it began | of those, refused |
| --- | --- | --- | --- | --- |
| 38e9842 | 5,029 | 467 | 3,593 | 1,396 |
| with versions | 5,743 | 0 | 4,580 | 0 |

Those of 38e9842 were within what it promised. Answers of 500 and 503 are not counted.

## Options

Only the last was built. The others were judged on paper.

| option | what is wrong with it |
| --- | --- |
| look the credential up for every request, sharing the look-ups | It is exact too, but adds a round trip, and sends 600 front-ends' look-ups to one partition key. |
| have a change wait for every front-end | One that is cut off blocks it for ever. |
| one version for all of an account's keys and rules | Changing one queue's policy would need every range of the account. |
| shut the name first, as a delete does, so that the change is atomic | All traffic to the container would wait for the change, and one lost range would keep a leaked policy alive in all the others. |
| store the change, then raise minimum versions | **Chosen.** A request whose copies are current sends no more commands than before (`TestCheckingCredentialsCostsNoCommand`). |

## What the first plan got wrong

- **A queue cannot use a minimum version.** One scope for each queue would put 96,000 entries in the ranges' checkpoints. With one for the account, a look-up has no version to return: the range's minimum
  rises before the rows are durable, so a read could pair the new minimum with the old policies. The rules lie beside the messages anyway, so each command compares a digest of them.
- **A delete raised the minimum only in the ranges of its own generation.** The next container of that name may lie in another range, where the old one's public access would still have passed. A delete now covers every generation, and the catalog's own range.
- **The leader cannot finish every change.** It does not know the accounts that only front-ends' configuration names. It finishes keys, which lie in one partition key. Front-ends finish rules, as they already finished deletes.
- **Stopping a request when its policy loses any permission is wrong** once an owner can reject a new request's first command. A read under a policy that went from `rw` to `r` would get 403. A request now records what it relied on.
- **A front-end whose keys never expire is always ready,** even while it is cut off, so balancers would keep it. It now reports whether it has reached any range in 27 s.
- **A restore brings back the CORS version of its backup,** which may be below the ranges' minimum. So a rejected CORS version costs one look-up and never fails a request, and the next version is at least the time.

## The change-over

New builds raise minimum versions whatever the cluster's format, so no node has to know what another believes. Only changes that an old build made are missing from them, and those precede finalize.
A front-end therefore looks up again whatever it read before it learnt of finalize. One that has not learnt of it goes on expiring its copies, and the coordinators no longer renew them.
Until it learns, a change may take format 6's 30 s to reach it.

## What it costs

- A change needs every range that it concerns. It fails, though it is stored, while one is out of reach.
- A range keeps up to four minimum versions for each account that has changed something, and never drops them.
- A refusal needs a fresh look-up. For a wrong or expired signature that is of the first range, and takes up to 50 ms. So does a write to an account that is over its quota.
- A long download sends one empty read every 2 s, and stalls while no range of its credential answers. After a pause it goes on for up to 2 s of its own time.

## Attempts to break it

No attempt got a revoked credential admitted. These faults were found, and each has a test that failed before its fix.

| fault | fix |
| --- | --- |
| The checker copied a command's key after the router had recycled its memory. The race detector found it in table writes. | Only a read's key is kept, since only downloads use it. |
| A command that was resent after a rejection gave up its memory, though an attempt from the first call might still be reading it. This was found by reading. | A resent command gives up none. |
| Commands that were rejected together queued on a mutex, past their deadlines. After a refusal each made a look-up of its own. | They share one look-up, and its failure. |
| While the catalog's range was lost, a flood of other names emptied the cache, with the rules of public containers. | Lasting answers are dropped last. |
| A signature over a backslash was tried only after a load of the accounts, so it got 503 while the first range was lost. | Both spellings are tried on the copy first. |
| In `X-Forwarded-For`, a loopback entry was taken for the trusted proxy itself, so the entry before it was believed. | The list is read no further. |

These held:

- `TestARequestThatIsRevokedMidwayReportsWhatItDid` revokes eleven kinds of request before each of their commands in turn. A 403 has changed nothing, a 2xx has done everything, and the rest get 500.
- On a cluster of five racks, one front-end was stopped while a key was replaced and a container made private. Then ranges were merged, or split, or all other nodes were killed and restarted, or the coordinators were wiped and rebuilt.
  Of the 15 requests with old credentials that waited in its sockets, 14 got 403 and one write got 503. The new key worked at once each time.
- All 113 writes that were sent in the last 200 ms of their signature got 201, and the 18 that were sent after it got 403. That was on loopback. Such a write's attempts live for only 200 ms, so a slower round trip would give 503.
- 96 clients sent wrong, expired and missing signatures to one front-end, and got 10,555 answers in 3 s, all 403. No read beside them failed. Its median rose from 1.1 to 3.2 ms, in one run on a busy machine.

A copy whose signature does not cover its public source first tries that signature on it. That is a wrong signature, so by the code the copy needs the first range.
A forced seal and a restore were checked only by reading.
