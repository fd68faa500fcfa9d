# renewal-misses-secondary: a container stayed public at the secondary after a renewal

## How it showed

An independent test linked two clusters of three racks, and recovered the primary with `--renew-access`. Its old key, a token and a user delegation signature got 403 at both sites. A public container got 401 at the primary, and went on answering 200 under `ACCOUNT-secondary`, in its one run. With the fix it got 401 there too, in one run.

## Cause

Keys and grants travel in the account's own message, which goes on after a loss. Public access and policies are in the catalog's rows, and a loss ends the replication of rows. So the renewal dropped them at the primary alone.

## Fix

The primary's row notes the term of the link in which it was renewed, and its messages say so for the rest of that term. The secondary takes the new keys first, then drops its own rules, and then notes the term too. A message that fails on the way is repeated. No row arrives again in that term, so once is enough, and a new link has another term.

| Option | Why not |
| --- | --- |
| Have the command drop them at the other site | It has no credentials there, and the leader may renew long after the command has ended. |
| Have the secondary infer a renewal when both keys change at once | Two rotations while the link is cut look the same. |
| Have a secondary refuse all anonymous reads once its primary has diverged | That also stops an operator who chose to keep access. |

## Tests

`TestARenewalAtThePrimaryEndsPublicAccessAtTheSecondary`.

## Cost

The note needs format 9, since 0.8.0 would drop it. Before finalize a secondary keeps its public containers until it is unlinked, as it did under 0.8.0.
