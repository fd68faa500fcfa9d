# renewal-not-made: a command said that access had been renewed, and the old keys worked

## How it showed

An independent test of recovery paused the coordinators for 14 s during `extent force-seal --renew-access`, with no log to seal. The command reported a renewal, and the old key got 200, in 3 runs of 3.

## Cause

The command asks for the least version before and after its order, and took an unanswered question for a loss. The decision then found nothing closed. The report came from the operator's choice, and not from what had been done.

The same report was false if another command had kept an account meanwhile, or if `account reopen NAME` found the account open after its prompt. By reading, so was that of `site promote`, if another had promoted the site just before; it now compares the keys.

## Fix

Without the first answer the command gives no order. Without the second it fails, and names `strake account reopen`. Only a leader of 0.8.0, which cannot answer, is still presumed to have lost something, and only for keeping access.

The report is read from the rows, which now say whether an account was last kept or renewed. Comparing the keys before and after was the first idea, but the rows often cannot be read before the leader has begun.

The first fix marked only the kept accounts, because a leader of 0.9.0 renews without any mark. An independent test then showed that such a leader also confirms accounts with no mark after a rebuild that loses nothing, which was reported as a renewal, in 3 runs of 3. An unmarked confirmation now counts as a renewal only if the decision renews every account.

A forced seal of blobs' bytes has since come to raise the least version too, without closing any account. Another independent test showed that the command of 0.9.0 took that rise for a loss, and reported a renewal, in 2 runs of 2. The leader now answers that question with the last loss that may have taken rows back.

## Tests

`TestAnUnansweredQuestionIsNotTakenForALoss`, `TestTheOutcomeIsWhatWasDoneToTheAccounts`, `TestOnlyALossThatClosesTheAccountsChangesTheLeadersAnswer` and `TestAConfirmationWithNoMarkIsARenewalOnlyIfNothingElseCouldHaveMadeIt`.

## Cost

Two fields in the account's row, which earlier releases may drop. If `account reopen NAME --keep-access` of 0.9.0 runs beside a renewal, that account is still reported as renewed.
