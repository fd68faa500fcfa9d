# Independent checks of format 9

Someone who wrote none of this code ran the [independent recorder](verdicts.md) and `strake chaos` with new seeds, while encryption, hard disks and the new balancer were landing.
**No run lost a write or gave a wrong answer. One had a gap of 10.2 s, and one of [the final program](#the-final-program) had a gap of 10.5 s.** These are runs, and no new verdict on each promise.

Every cluster was encrypted. It had six cores that other work shared, on a machine whose load average was 20 to 125. Each run of the recorder had 70 or 80 s of faults, which reaches only some of its plan's kinds, and about 40 checks.

| commit | plan and seed | result |
| --- | --- | --- |
| 13105b9d | `havoc` 910101; `rebuild` 910102 with backups; `ops` 910103 with TLS | passed |
| af5562bf | `havoc` 910104 with erasure coding and versions; `disks` 910105; `stall` 910106 | passed |
| af5562bf | `crash` 910107, set up as the next, without backups and versions | passed, but nothing was kept to show that the added faults acted |
| 35aa7346 | `crash` 910108 with backups, versions, hard disks, a new master key every 15 s, and stolen processors | **failed `gap`**, and passed the rest |
| 35aa7346 | `strake chaos` 910109 with hard disks, for 100 s | passed all 26 checks; the longest gap was 2.7 s |
| 0ee134a5 | `havoc` 910110 with backups; `links` 910111; `journal` 910112 | passed |

The processors were stolen by stopping one node for 50 to 250 ms at a time, with 30 ms between, and drawing a node again every 15 s. The hard disks were directories, to which blobs moved after 2 s. They held 435 MB at the end.

## The gap

The rack with the leader was cut off, and a new leader took over within a second. Five seconds later, requests to the busiest ranges of another owner began to wait for their whole 7 s, and did so for about 18 s. One key took no write for 10.2 s.
That owner had 15 ranges in use, and was not the one whose processors were being stolen. Its other ranges answered within a second for most of that time, and a backup was running.

The leader found that it "cannot keep up with 8 of the 15 ranges", and moved one of them, which was not among those that waited longest. It then moved and split none of that owner's until the queue had gone.
So the owner was probably short of processors, since a compiler and other tests shared its cores, and the balancer was too slow to relieve it. That run's logs were not kept, so this is still a guess.

We later looked for it again, with a recorder that keeps the status and every node's metrics whenever a write has waited for 3 s. The same seed passed, with a gap of 1.9 s, but a seed fixes neither the timing nor the stolen node.
Seed 920002 on 78625918, with all nodes on one machine as before, had two long gaps. Both were at the stolen node itself, so neither is quite the first one.

- **7.5 s: a range stayed at an owner that was known to be slow.** The owner was called limping 3 s after the theft began, and three ranges left at once. A fourth had been moved for slowness 15 s earlier, so it had to rest, and stayed for 10 s more. Since 3744bf63 a range does not rest at an owner whose link and processors have room.
- **6.4 s: with a rack down, the stolen owner was called limping only after 7 s.** Its ranges then left within 0.3 s. We [later found a likely reason](health.md#a-limp-just-after-another-fault), and nothing has been changed for it.

In both, the routers held dozens of commands back, and the owner served under 70 requests a second. So an owner that runs a sixth of the time probably has its credit cut as if its link were full.
On 91fc0fbb that seed's longest gap was 2.1 s. That is one run each, with different nodes stolen, and so no proof.

## A second series

The recorder now has a rolling upgrade and three more checks: that no disk holds a client's value in the clear, that a node which has been cut off for 10 s is not ready, and that a second `strake apply` changes nothing. It also counts what each added fault did.
The upgrade takes the nodes from 0.8.0 in a random order between other faults, and one back again. It finalizes while an owner is killed, and then encrypts the cluster under load and another fault. The search for plain bytes must find some before that.
These runs had four cores that others shared, at load averages of 20 to 57. *Everything* means stolen processors, hard disks, new master keys, backups and versions.

| commit | plan and seed | result |
| --- | --- | --- |
| 1d3e585f | `upgrade` 920001 with hard disks | passed; the longest gap was 1.6 s |
| 1d3e585f | `crash` 910108 with everything and `apply` | failed `nodes`, since the recorder had replaced a hard disk without giving it an empty label; passed the rest |
| 792c4bd4 | the same | passed; 1.9 s |
| 78625918, 91fc0fbb | `crash` 920002 with everything, on one machine | passed; 7.5 and 2.1 s |
| 41eddb46 | `strake chaos` 920003, beside `depots` at 5,000 requests/s | passed all 25 checks; 5.6 s. The cores could not carry `depots`, which had no wrong answer but waited for up to 20 s |
| 3bf61420 | `upgrade` 920010 | passed; 0.9 s |
| 3bf61420 | `havoc` 920011 with hard disks, new master keys, `apply` and backups | passed; it counts no gaps during its faults |
| 3bf61420 | `disks` 920014 with TLS; `stall` 920016 | passed; 1.5 and 3.7 s |
| 3bf61420 | `crash` 920013 with stolen processors, hard disks and versions | passed; 1.9 s |

Two earlier runs ended as they began to use hard disks, because the recorder asked before the nodes had reported them.
After the second upgrade 7 files of 366 still had plain bytes. The manual admits that of the journals' unused parts, and the four files whose names were kept were journals.

## Old bugs' scripts

Seventy of the 128 scripts that showed bugs at 4ec3250f were run on 78625918, with most of those that lost data. **Sixty-five passed.** Twelve were given `--keep-access` for a promotion, and two of the 65 passed only on a second run, on 3bf61420:

- `key-comes-back` shows with `--keep-access`, as the guarantees say that it may, and passes with `--renew-access`.
- `link-secret-outlives-removal` looks for a secret on a node's disks, so it needs `--no-encryption`.

`account-probe` still shows, and that claim has been withdrawn. Four could not set their cases up. `delegation-keeps-group` is now refused its key, and `key-trails-sync` edits a key in `node.toml`, which no longer works. `import-azurite-snapshots` lacked Azurite, and `compaction-fills-disks` could not find its row on encrypted disks.

## Mutations

The two mutations of rule 21 and the 14 of rule 3 were tried on 792c4bd4. The nine of rule 2, and eight of rule 6's twelve, were tried on 91fc0fbb. All 33 were noticed. The other 220 or so were not tried.
Each took about 45 s on three cores, so the whole needs about ten hours of processor time. A mutation now builds only the packages that it edits before its tests, but we did not measure what that saves.

## What the first two series left out

The recorder's plans `clocks`, `cold`, `leaderless` and `two-racks` were left out, and so were new seeds of the simulation. [Encryption](encryption.md#attempts-to-break-it) has attempts of its own.

The tests of rolling upgrades were to be repeated 50 times, which takes 19 hours of processor time. Only three runs ended before that was given up.
One failed `answer-time` and `gap`, with waits of up to 26 s, and passed its other checks. That was `TestBlobsAreCodedThroughoutARollingUpgrade`, while four more clusters and a build shared its six cores.
Two of those tests failed in the same way later, with waits of 10.0 to 10.9 s at a load average of 130. There the test's own process was starved: the median request took 2 to 4.7 s merely to be sent, alike for every front-end.

## A third series

Another tester, who had also written none of the code, brought [the list of promises](promises-at-format-9.md) up to date, and wrote the recorder's additions again, since the first ones had not been kept. They are flags that go with any plan.

| flag | what it adds |
| --- | --- |
| `-hard` | Blobs move to hard disks after 2 s. After every third fault a running node loses its hard disk, and is given a new one. |
| `-rekey` | The master key is replaced about every 10 s, whatever is failing, and a rewrite is begun. Each rewrite is interrupted after 2 or 30 s, and none had ended by then. |
| `-steal` | One storage node at a time runs for about a sixth of the time. That pauses while the recorder waits for a healthy verdict. |
| `-machines` | Each storage node has an address of its own, so that the cluster takes them for separate machines. |
| `-depots` | `depots` runs beside the record at that rate, with a surge on one depot. It must get no wrong answer. |
| `-apply` | `strake apply` runs twice every few seconds, and the second run must change nothing. |

Every run ends with a search of all disks for clients' values. These runs shared six cores with the scripts below, at load averages of 45 to 110.

| commit | plan, seed and flags | result | longest gap |
| --- | --- | --- | --- |
| af75d70c | `clocks` 930001 `-hard -rekey -apply` | passed | 1.5 s |
| af75d70c | `leaderless` 930002 `-machines` | passed | 1.9 s |
| af75d70c | `two-racks` 930003 `-hard -depots 1000` | passed | 2.4 s |
| af75d70c | `cold` 930004, with four racks | passed | 6.1 s |
| af75d70c | `upgrade` 930005 `-hard -rekey -machines` | passed; three journals kept plain bytes | 2.8 s |
| af75d70c | `rebuild` 930006 `-hard -rekey -backups` | passed | 1.6 s |
| af75d70c | `havoc` 930007 `-hard -rekey -versions`, with seven racks | **failed `readiness`**, and passed the rest | 1.1 s |
| af75d70c | `ops` 930008 `-hard -rekey -tls` | passed | 0.7 s |
| 3332629f | `crash` 930010 `-steal -machines -hard -rekey -backups -versions` | passed | 2.7 s |
| 3332629f | `crash` 930011, the same on one machine | passed | 1.7 s |
| 3332629f | `links` 930012 `-machines -depots 1500` | passed | **9.1 s** |
| 3332629f | `disks` 930013 `-hard -rekey` | passed | 1.4 s |
| 3332629f | `stall` 930014 `-hard -depots 1000` | passed | 2.6 s |
| fb3e1233 | `links` 930121 `-machines -depots 1500`, with one fault | passed | 1.0 s |

The eleven scripted steps also passed on 3332629f.

- **`readiness`.** Two storage nodes and a coordinator were cut off together, and one of the two still answered `/readyz` with 200 after 10 s. That happened twice. The 10 s are the check's own, since the manual promises only that a front-end stops being ready after 27 s without a range. So no promise was broken, but a balancer may send requests to such a node for that long. The check was left as it is.
- **The gap of 9.1 s** began as an owner's links were given a delay of 0.9 s each way. The logs of a run that passed were not kept then, so it was not traced. In the last run the same fault had the owner replaced after a second.
- **The gap of 10.2 s** did not show in the two runs that were set up like it. It is still untraced.
- **An empty label does not bring a disk back while its node runs,** though the manual said so. The node also needs a `touch` of its `node.toml`. In the first run we did that by hand after two minutes, and the recorder has done it since.

### All of the old bugs' scripts

All 128 were run on af75d70c. **None showed a loss or a wrong answer.** At the first try 120 passed. `account-probe` and `three-racks-lose-coded` still show, and the manual has withdrawn both claims.
The other six could not set their cases up, and passed on a later try: four on af75d70c, `overlap-blocks-repair` on 3332629f, and `many-accounts-stop-range` on fb3e1233. `unlisted-names` had only lacked an old program. These scripts were changed, and [a second reader](second-readings.md) checked the changes:

| scripts | change, and why |
| --- | --- |
| twelve with a promotion | They give `--keep-access`. |
| `key-comes-back` | It gives `--renew-access`, and goes on with the new key. |
| `compaction-fills-disks`, `late-small-download`, `link-secret-outlives-removal`, `verify-reads-cached-journal` | They find their data on the disks by its bytes, so they give `--no-encryption`, and do not try the default. |
| `old-command-erases-settings`, `old-node-serves`, `old-worker-policies`, `old-worker-rows` | The old node or command is that of 0.8.0, since no earlier one may run beside this release. |
| `key-trails-sync` | A node with an edited key must stop. The key is then replaced by the command, while nodes restart with the old one in their files. |
| `delegation-keeps-group` | When the long key is refused, it takes one that ends with its token. |
| `overlap-blocks-repair` | It loses the rack once 40% of the blobs have both forms, and not 90%. One disk was 93% full, and its replicas went before so many could overlap. **This is a weaker test:** the bug's own state can no longer be reached. |
| `many-accounts-stop-range` | It waits for the accounts in `node.toml` to be stored. |

That last script found [a regression](bugs/many-configured-accounts.md). A front-end with 1,000 accounts in its file served nothing for 37 s after every start, where 0.8.0 took 0.8 s. Since cd5c5f0d a restart with 550 takes half a second. We tried that fix with names that are prefixes of each other, in shuffled files, while nodes were killed and keys replaced, and every key was right.
A first start still stores the accounts one by one, which took 60 s for 5,000 on those cores. A command that changes an account can fail meanwhile, and says to try again.

One more script tried some of the new promises once on 3332629f, and they held: Y3, H2 for the tier Cool, H3, N14, N15, N17 and the lease of P13. After a rotation and a rewrite the cluster served with the new master key alone. With every hard disk taken away it served listings and blobs of up to 4 KiB, and it served all again when they came back.

## The final program

These ran on b41838e9, with new seeds. They had eleven cores, and shared the machine's disk with the mutations, at load averages of 50 to 160. The twelve runs recorded 1.5 million attempts, and **none lost a write or gave a wrong answer.** Each had 45 to 100 s of faults, or a whole upgrade, which reaches only some of its plan's kinds.

| plan, seed and flags | result | longest gap |
| --- | --- | --- |
| `upgrade` 940001 `-hard -rekey -machines` | passed; two journals kept plain bytes | 2.4 s |
| `crash` 940002 `-steal -machines -hard -rekey -depots 1500` | passed | 4.1 s |
| `rebuild` 940003 `-hard -rekey -backups` | passed | 1.0 s |
| `leaderless` 940004 | passed | 2.5 s |
| `clocks` 940005 `-apply -hard` | passed | 0.9 s |
| `stall` 940006 `-steal -hard -apply` | passed | 5.8 s |
| `havoc` 940008 `-hard -rekey`, with seven racks | **failed `readiness`** as above, for three nodes that were cut off together | 0.3 s |
| `disks` 940009 `-hard -rekey` | passed | 1.6 s |
| `ops` 940010 `-tls -rekey` | passed | 0.7 s |
| `two-racks` 940011 `-hard` | passed | 0.7 s |
| `cold` 940014, with four racks | passed | 2.0 s |
| `links` 940081 `-machines -depots 1500` | **failed `gap`**, and passed the rest | **10.5 s** |

The plan `journal`, the flags `-lag`, `-flood`, `-lone-roles` and `-versions`, the eleven scripted steps, the script for new promises and `strake chaos` were not run on this commit. No promise was given a new verdict one by one.

### A narrow link, and a gap of 10.5 s

An owner's links were narrowed to 10 Mbit/s for 16 s, while the cluster was offered `depots` at 1,500 requests/s and the recorder's own load. Two keys, in two of that owner's ranges, took no write for 10.5 and 10.4 s. Most attempts got 503 after 6 or 7 s, and the others succeeded after 3 to 7 s. **That breaks the fifth promise, and it has not been fixed.** The logs show this much:

- The owner's health never changed. The verdict named only one of its links as too slow, and was healthy again 10 s into the fault.
- The balancer split the owner's busiest range, which was "offered 9.5 times as many" requests as it served, and left the first half there. It moved the two ranges in question, because "requests queue at its server", only a second after the fault had ended.
- It gave the owner more ranges meanwhile, one of them because it had 0.08 of its share. So a server that serves little because of its link can look idle.

We did not find why the owner was not called slow. The other nodes were short of processors, so it may not have stood out from them, but that is a guess. The run was not repeated.

### The scripts on the final program

All 128 were run, and 123 passed at the first try. `account-probe` and `three-racks-lose-coded` show as before. The other three ran out of time at load averages of 135 to 160, when we had started more scripts than the cores could carry. Each was run once more, unchanged, at a load average of about 60.

| script | first try | second try |
| --- | --- | --- |
| `restored-half-rename` | **It failed.** After its 75 s the restored rename had moved 6,626 of 15,000 files. | It passed, and the rename took about 35 s. |
| `copy-wedges-link` | Its seed did not end in 150 s. | It passed. |
| `many-accounts-stop-range` | Storing the accounts took 133 s, and the split stopped the range for 0.2 s. It reached its limit of 590 s before the kill. | Storing took 116 s, and the split stopped the range for 0.1 s. It passed. |
