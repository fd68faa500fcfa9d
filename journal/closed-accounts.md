# Closed accounts: what becomes of access after a loss

## The problem

A lost write may have withdrawn access. Front-ends remembered withdrawals and made them again, in about 1,200 lines that [could not be completed](bugs/forgotten-withdrawal.md). The options below were reasoned, and only the chosen ones were built.

## The rule

Every loss first raises the cluster's least version. A row has the least version at which its access was last confirmed, and while that is lower the account admits nobody.
So closing takes no write, and nothing that a crash could skip. Ranges already refused any credential whose version is below the least, so a front-end's old copy admits nothing either.

## Who carries out the choice

| Option | Outcome |
| --- | --- |
| The command itself | This was the first design. But after `coordinator recover` the accounts' range may stay closed for hours, until nodes return or seals are forced. The command would either hang, or end with the operator's answer thrown away. |
| The leader, from a record at the coordinators | **Chosen.** The record names its least version, so the next loss voids it, and losing it only leaves the accounts closed. A renewal is resumed by each new leader. |
| The managers pass a "trusted" least version to every range | Keeping access would need no write at all. But it changes the orders of every owner, cannot be used before format 9, and a renewal still needs the rest. |

A rebuild puts the record into the state that it installs. Otherwise an interrupted rebuild that had lost nothing would have closed the cluster, and a second run is refused once there is a leader.
The other commands record it just after the loss. If they die in between, the verdict names `strake account reopen`.

It was a wrong guess that a range which is served can also be written. After a rebuild with one rack of three down, 0.8.0 answered a read with 200, and the first build with 503 until the rack was back, in one run of each: the accounts' range was read-only.
So a front-end that finds closed rows now asks the leader for the decision, and admits at once whatever that keeps. The write follows when it can.

The first build added the rebuild's record as a last chunk of the snapshot when the state had no changes, to keep the changes' numbers. But a snapshot must be in order of key, and the misplaced record then overrode the next rebuild's, which closed a cluster that had lost nothing. An upgrade test with three rebuilds showed that in about half its runs. The record is now a change of its own.

A promotion needs no closed state. The site already serves nobody under the account's name until its last step, so the renewal simply comes before that.

## The upgrade

The first guess was a new field, written from format 9. That left a loss in the middle of an upgrade with no protection, since the new front-ends remember nothing, and such a loss cannot be refused: finalizing needs a leader.
But 0.8.0 has a counter, `Corrections`, that it keeps, never lowers, and takes as leave to change a secondary's row. Least versions are multiples of 2^32, so its old values mean "never confirmed". The confirmation is stored there, and one mechanism serves both formats.
The least version itself is the top of the rows' version, so even an owner of 0.8.0 tells it.

Rows of 0.8.0 look like rows that have lost their confirmation. So the first new front-end stores a presumption for all accounts, and from format 9 a missing one means a loss.
One gap stays at format 8: a loss that goes back past that write looks like an old one. A renewal is still carried out then, but the accounts are not closed until it begins.

## What the review of the design found

- A primary that had gone back would have sent its old keys to its secondary, under a higher version. A closed account now sends none.
- A soft-deleted container keeps its public access, and an undelete would have brought that back. A renewal clears those too.
- The issuers are the cluster's, not an account's. A removed one would have come back, and admitted its tokens to the next grant.
- A forced seal that had been refused did not raise the least version again at its next try. An account that was reopened in between would have stayed open through the loss. Each decision now ends that saving.
- A row that goes back may not know the key in `node.toml`, and a front-end stops for an unknown key. That would have stopped every node in the middle of a disaster. A closed account takes such a key as a former one.
- A renewal must not confirm accounts that have no row yet. A node that was down could otherwise seed a lost account with its replaced key.
