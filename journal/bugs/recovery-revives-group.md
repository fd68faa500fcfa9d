# recovery-revives-group: a forced recovery gave a delegation key back a group that its holder had left

## How it showed

Someone who leaves a group can sign with its roles "until they send the account a token whose `groups` lacks it" (`docs/operations/access.md`).

In an independent test of ended access, such a token came while one coordinator was down, and the holder's signature got 403. After a recovery from that coordinator it got 200. Another holder had taken a key meanwhile, and a token after the recovery did not end its group.
Both showed in 2 runs of 2 at 50d49dc3. In the control the survivor is up to date, and that passed its one run.

## Cause

The memberships go back with the account's row, and `keepCredentials` in `internal/object/account/credentials.go` does not cover them. So no front-end sees that the row has gone back, and the delegation secret stays.

## Fix

The memberships are part of the delegation secret's fingerprint. A front-end that finds other ones than it remembers therefore replaces the secret, which ends every key that rested on them.

## Tests

`TestDelegationKeysEndWhenTheirMembershipsGoBack`, in `internal/object/account`.

## Cost

After a recovery that has lost any change to the memberships, all the account's user delegation keys end, and their holders must take new ones.

## Attempts to break it

**Held:** an independent test on real processes at e58a640f made two forced recoveries in a row, each of which lost the end of a membership. Every front-end restarted during the first. The holder's signature was sent to all of them throughout, and none admitted it. A member's new key worked afterwards. That was one run, with no second site.
