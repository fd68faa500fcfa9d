# forgotten-withdrawal: a forced recovery brought withdrawn access back if no front-end remembered it

## How it showed

It was what the fixes of [key-comes-back](key-comes-back.md) and [rules-come-back](rules-come-back.md) had left. A test in process showed it for a queue's policy. A forced promotion had the same fault, for whatever the primary withdrew after the Last Sync Time.

## Cause

Once the rows had gone back, only the front-ends' `access.json` recorded a withdrawal. Rules waited for each listed front-end, but not for one that had been removed, and one that had lost its file had nothing to tell. Keys and grants waited for nobody.

No more evidence can mend that. Take two runs, of which only one had the withdrawal, and in which the same disks survive. They hold the same bytes, so the cluster must act alike in both.

## Tried and failed

Release 0.8.0 had every front-end store a withdrawal before its command ended. That closed a gap of 3 s, held in one independent run, and left the rest.

A build made keys and grants wait for the roll call as rules did. On real processes, in one run, a cluster of four racks lost one node and most coordinators, and was recovered from one that had missed no write. Every read with the account's key got 503 until the node had been removed, which forgets the withdrawal just the same. It was dropped.

## Fix

The cluster need not know what it forgot, since an operator is present at every loss. The accounts now close, and the operator chooses to keep access or to renew it. [The design](../closed-accounts.md) has the options. Package `withdrawal`, the front-ends' memory and `access.json` are gone.

## Tests

- `TestWithdrawnAccessAdmitsNobodyAfterALoss` takes a key and each kind of rule back, at a front-end that has copies and at a new one that remembers nothing.
- `TestAnAccountOpensOnlyWithAllOfTheChoiceCarriedOut` and `TestAPromotedSiteServesNobodyByAccessThatWasToBeRenewed` interrupt the work after each of its writes.
- `TestARecoveryBringsBackNoPublicAccess` and `TestAnInterruptedRecoveryLeavesTheAccountsClosed` use real processes, as do `TestRebuildsThatLoseNothingCloseNoAccount`, `TestARebuildWithTwoRacksServesReads` and `TestOnlyALossAfterAnUpgradeHasBegunClosesTheAccounts`.
- The other tests in `internal/object/account/reopen_test.go` cover rebuilds, issuers, seeds and upgrades.

## Cost

Five commands need an answer or a flag. An operator who keeps access gets it as it is stored, where 0.8.0 would usually have withdrawn it again. In return, a change of rules no longer reads and writes notes, and front-ends no longer poll for them.

## Attempts to break it

An independent test used real processes, and ran each case once unless a number is given.

- Five racks were recovered from a coordinator that had missed a rotation, a revoked grant and an account's deletion, and then needed a forced seal. With `--keep-access` all three were back, as the manual says. With `--renew-access` the keys, the token, its delegation key, the public container and the deleted account's key were all refused. An issuer, a grant and an account that were added afterwards worked.
- `coordinator recover --renew-access` was started eight times, and killed after 0.2 to 1.9 s if it still ran, as it did four times. Every other time the coordinators were then restarted too. Twice the accounts stayed closed until `account reopen`, and otherwise they were renewed. The old key and the public container admitted nobody afterwards.
- One cluster had a loss under 0.8.0, two with mixed nodes, and one with every node upgraded, and was then taken back to 0.8.0, upgraded again and finalized. The upgrade, restarts and two rebuilds closed nothing. A renewal was refused beside old nodes, and one at format 8 held under 0.8.0. While the leader was of 0.8.0, the verdict did not name the closed accounts, though the 503 did. A front-end of 0.8.0 answered 503 for a public container 4 s after a loss, also with no new node beside it.
- All coordinators were killed 0.25 s and 0.6 s after the command had set about renewing an account with 3,000 public containers. The old key and a sample of 100 containers got 503 until there was a leader again, which finished the renewal. It was not checked how far the first had come.
- With one rack of three down, a renewal left the account closed, and was finished once the rack was back. One just after finalize, with a storage node wiped, ended the old keys and stopped no node.
- A promotion with no answer changed nothing, and one with `--renew-access` ended every key and signature.

Three cases failed: [renewed-key-restored](renewed-key-restored.md), [renewal-misses-secondary](renewal-misses-secondary.md) and [forgotten-key-stops-nodes](forgotten-key-stops-nodes.md). A forced seal of nothing also claimed to have renewed access, which had been mended meanwhile.
`TestWithdrawnAccessAdmitsNobodyAfterALoss` had lost the case in which only the account's own ranges go back, and has it again.
