# Checks of installing, deploying and other people's clients

## The problem

Several targets are too slow or need too much for CI, so a change could break them unseen. `make conformance` had not run whole at format 9, nor `make test-kubernetes` since its last steps were added. `strake apply` and renewed certificates had never met the faults of `strake chaos`.

Everything here ran on four or five cores of a machine that did other work, in a network namespace with no route out. So the conformance suites' clients were installed beforehand, and the run was given the registries' answers about the newest SDKs.

## Before the last changes

| What ran | Commit | Result |
| --- | --- | --- |
| `make test-kubernetes`, with Kubernetes 1.34.3 and Helm 4.2.0 | af75d70c, dbd1d25e | It passed whole both times, in 402 s and 410 s. No request failed while every pod was replaced, and writes were at most 1.0 s apart. Removing a pod failed 2 and 5 requests, and killing an owner 4 each time. The second run also searched the operator's volume for the master keys. |
| `make test-proxies` | 53033a7b | It passed. |
| The seven scripts of [the first trial](deployment.md#the-problem) | 53033a7b | None showed its fault. In the rolling restart no front-end took a write for 2.6 s, on cores that were overloaded. |
| The suites `az`, `import` and `hadoop` | 53033a7b | 3, 1 and 174 tests passed, and Hadoop skipped 8. |
| The whole of `make conformance` | dbd1d25e | All 22 suites, and the 15 that have newer SDKs, went as expected but for **one test of `live-go-blob`**. `TestUploadFromReader` got 503 because the disk was full: that suite takes 6.8 GB, and at most 6 GB were free. With 7.6 GB free the suite went as expected. |
| The README's example, as a user who is not root, against the archive, the package's contents, and `make run` in a clone of a local URL | 53033a7b | It worked against each, and again after a restart. The clone took 92 s to build and start. |
| The package's layout | 53033a7b | See below. |

The package was installed with `dpkg` on overlays of `/etc`, `/usr` and `/var`, with another file system at `/var/lib/strake`. Six nodes ran the unit's command as the user `strake`, though not under systemd.
Four had read-only folders in `/etc/strake`. Two began in the old place, where the coordinator logged its warning, and were then moved as the manual says. The certificates were renewed, the master key was replaced, and every node was restarted.
The cluster was healthy, and `/var/lib/strake` had no master key, account key, admin token or private key.

## Commands during faults

`make test-commands` runs `strake chaos` on a cluster with TLS, and meanwhile applies one file after another and renews the certificates. It kills many of those commands part way.
Each file replaces a key. Once the command has succeeded, every front-end that answers must refuse the former key and have the new container, and a second run must change nothing.

It is a script beside `strake chaos`, and not a part of it. The command's own cluster has no TLS, and giving it that would have changed every run that has been recorded.

| Seed, and what ran beside the faults | Result |
| --- | --- |
| 1, for 90 s, with the commands | **It failed `gap`, with 33.8 s, and `answer-time`, with 10.06 s.** No answer was wrong. Other clusters were running on the same five cores, and the median request took 0.3 to 1.7 s, between faults too. |
| 1, with no commands, once those clusters had ended | It passed, and its longest gap was 1.0 s. It used 261 s of processor time in 113 s. |
| 1, with the commands again | It passed, and its longest gap was 3.0 s. It used 265 s in 119 s. |

So the commands add no load to speak of, and the first run is put down to its cores. That is an inference, since what else ran on them was not measured.

## The sample of format 9

A sample that was written afresh had the same files, labels and coordinators' records as the stored one, which today's program read. But neither had what format 9 has added to block blobs since: a block's length in its first piece, and a snapshot that shares its blob's segments.
The sample now has a blob of 301 blocks and its snapshot, and the test reads both from the cluster and from its backup. It has no hard disks, and no uncommitted block, which would expire in a week.

## The final program

These ran with the code of b41838e9.

| What ran | Result |
| --- | --- |
| The whole of `make conformance` | All 22 suites went as expected, and so did the 15 that have newer SDKs. The pinned counts are those of [the manual](../docs/reference/clients.md). |
| `make test-kubernetes` | It passed whole, in 376 s. One request failed, when an owner was killed, and writes were at most 0.4 s apart. |
| `make test-commands`, with seed 2, for 120 s at 400 requests a second | It passed, and its longest gap was 1.5 s. `apply` was killed 29 times and succeeded 70 times, and front-ends refused a former key all 149 times that they gave a verdict. `certs renew` succeeded 27 times, was killed 9 times and failed 9 times amid the faults. It succeeded at the end. |
| `make test-proxies` | It passed. |
| `make release`, without an image, and the README's example against the archive, the package's contents and a clone of a local URL, as a user who is not root | It worked against each, and again after a restart. |
| The package's layout, as above | The same. |

The seven scripts of the first trial were not run again. Nothing was run under systemd, by a container engine or on arm64.
