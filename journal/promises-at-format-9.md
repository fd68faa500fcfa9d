# The promises at format 9

[The list of 239 promises](verdicts-at-format-8.md) was made at 4ec3250f. Someone who wrote none of the code compared it with the requirements and the manual of 0.9.0, and this page has the differences. An entry that is not named here stands as it was, and so do all 18 of the requirements.
The pages on guarantees, security, access, sites, recovery, upgrades, encryption, hard disks and deployment were read whole. Of the others only the changes since 0.8.0 were read. [Checks at format 9](checks-at-format-9.md) says what was run.

## Promises that have changed

| id | what the manual now says | direction |
| --- | --- | --- |
| E12 | A write that a paused owner places late is ahead of every later request to its whole range, and no longer only to its partition key. | stronger |
| T2 | No slow link ends a timer early. A timer may end late by the heartbeats' round trips, which take at most 2 s. It was "accurate to 250 ms". | stronger when early, weaker when late |
| G3 | The secondary has every write that is dated before the Last Sync Time, whatever any clock has done. It has all that was acknowledged before that time only by the primary's calendar. Both promises end at an accepted loss. | [different](last-sync-time.md), and **narrower** after a loss |
| X2 | The bytes of a coded blob survive three lost racks. The blob need not, since its row has three copies. | **weaker** |
| O10 | An account that has reached its share of the free space gets 503, and no longer 403. | different |
| A1 | The 10 s hold while three racks and a majority of the coordinators are up, and the coordinators' links are neither very slow nor losing large packets. | **weaker** |
| A11 | A range that keeps meeting fail-slow nodes rests between moves. | **weaker** |
| O7 | Disk use may pass its bound by 35 s of writes. | **weaker** |
| S1 | A request with no credentials gets 401 and a challenge, or 404 under an old version. Anybody can tell whether an account exists. | different, and **weaker** than 0.8.0 claimed |
| S5 | A rename that has begun is finished, even after its key has been replaced. | **weaker** in its words; it was so already |
| I5 | A delegation key has a group's roles only if it ends with its token, or within the grant's `--delegate-for`. | stronger |
| L15 | A retry that has a condition or a lease ID finishes the rename, and then gets 404. | different |
| F1 to F4 | They now concern a cluster of 0.8.0, and format 8. Until finalize it is no less safe than under 0.8.0. One of format 6 or 7 is upgraded with every node stopped. | **weaker** for formats 6 and 7 |
| F8 | `--accept-run-times` and the `--accept-data-loss` of `clock accept` are gone, and five commands need a new flag in scripts. | **weaker** |
| G12 | Sites no longer need run times that agree, since a secondary has its primary's. | stronger |
| N2 | `/readyz` also fails while a node is fail-slow, is cut off, has not been reached by its name, or is a front-end on a strained machine. | stronger |

Eight entries of [the known issues](../docs/known-issues.md#limits) counted as broken promises at format 8, and are now called limits. The requirements have no such conditions, so by their words `patient-leader` and `small-quorum` still break B13.

## New promises

| id | promise | source | what tries it here |
| --- | --- | --- | --- |
| Y1 | No disk of an encrypted cluster holds a client's data or an account's key in the clear, apart from some names. | encryption.md | the recorder's `at-rest` |
| Y2 | Only coordinators have the master key. A failover waits for no key service. | encryption.md | nothing |
| Y3 | A coordinator with no key does not start. One with the wrong key never leads, and nothing is repaired or deleted on that account. | encryption.md | one script |
| Y4 | The master key is replaced with no restart, and a rewrite runs while the cluster serves and can be interrupted. | encryption.md | `-rekey` |
| Y5 | After a rewrite the old key opens nothing, even with a coordinator's old disk. | encryption.md | nothing |
| Y6 | An upgraded cluster is encrypted while it serves. Only free sectors and the journals' unused parts keep earlier data. | encryption.md | the plan `upgrade` |
| Y7 | A backup needs no master key, and goes into any cluster. Two sites have separate keys. | encryption.md | `-backups`; the scripts for sites |
| H1 | A blob stays readable while it moves to hard disks, and is coded as on SSDs. | hard-disks.md | `-hard`, also with seven racks |
| H2 | Bytes move when they are old, when their tier is Cool, Cold or Archive, or when their SSDs are half full. | hard-disks.md | `-hard` for age, and one script for the tier Cool |
| H3 | Logs, rows, indexes and blobs of up to 4 KiB stay on SSDs. | hard-disks.md | one script |
| H4 | A lost hard disk is repaired, and is replaced like any disk. | hard-disks.md | `-hard` |
| H5 | Moves leave a tenth of the hard disks free, and full hard disks refuse no write. | hard-disks.md | nothing |
| A15 | A machine whose processors are stolen gets no range or replica, and its busy ranges leave. At most a fifth of the machines count as such. | failure-detection.md | `-steal -machines`, through the gaps only |
| A16 | A node that is listed by a name may come back at any address, and nodes fail over while DNS is down. | deploy.md | nothing |
| S18 | After an accepted loss an account answers 503 until its access has been kept or renewed. Only keeping it brings back what was withdrawn. | guarantees.md | `key-comes-back` |
| S19 | Editing `node.toml` replaces no key, and a node does not start with a key that the account never had. | access.md | `key-trails-sync` |
| S20 | A node takes up a renewed certificate of the operator's own within 5 s. | deploy.md | nothing |
| L17 | A directory with no mark gets 404 only if it was wholly empty at one instant, and a listing misses no prefix that existed throughout. | data-lake.md | `listing-misses-prefix`, `lake-listing-misses-directory` |
| V10 | The change feed repeats no change, even after a long failure or a restore. | CHANGELOG.md | nothing |
| P13 | A block blob may have 50,000 blocks of any size, and one that has only uncommitted blocks can be leased. | CHANGELOG.md | one script, for the lease |
| F9 | After finalize the nodes and the commands of 0.8.0 are refused. | upgrade.md | `old-node-serves`, `old-command-erases-settings` |
| F10 | A cluster of format 6 or 7 is raised as it starts, with all that it holds. | upgrade.md | `format6-expiry`, `keys-in-backups`, `unlisted-names`, for format 6 |
| N14 | `strake apply` checks the whole file first. A second run changes nothing, and an interrupted one can be run again. | apply.md | `-apply` for the second run, and one script for the check |
| N15 | `strake apply` deletes no account or name, and brings back no replaced key. | apply.md | one script |
| N16 | The Helm chart never founds a cluster twice, and a pod that has lost its volume is repaired. | kubernetes.md | nothing |
| N17 | `strake usage` lists the largest containers, tables and queues. | monitor.md | one script |

"Nothing" means that the independent check did not try it. The project's [own tests](../docs/reference/checks.md) are another matter.
