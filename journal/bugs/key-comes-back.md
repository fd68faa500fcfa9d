# key-comes-back: a replaced key worked again after a forced recovery

## How it showed

The journal admitted it as a limit, and an independent test of the admitted limits showed it. A key was replaced while one coordinator was down, and the cluster was later recovered from that one.

## Cause

Keys are ordinary rows, and their range went back to the survivor's last news. Nothing else recorded the change.

## Fix

Each account's row has the version at which its credentials last changed. Each front-end keeps that beside its `node.toml`, with a fingerprint of each credential. One that loads an earlier version admits nobody by it. It first withdraws every key, grant, issuer, copy source and delegation secret that it does not remember, for the whole cluster. A key is replaced by a random one, since the one that was lost is not kept.

Suspending all credentials after every recovery would have stopped the clients of a recovery that lost nothing.

This does not cover a withdrawal that no surviving front-end had loaded, which took up to 3 s [until commands waited for it](forgotten-withdrawal.md). A front-end that remembers nothing admits the old key until one that does has loaded the accounts. Stored access policies and public access are rows of the account, and went back with its data until [rules-come-back](rules-come-back.md).

## Tests

`TestWhatWasWithdrawnStaysSoWhenTheRowsGoBack` in `internal/object/account`.

## Cost

It needs format 8, for the row's field `AccessVersion` and the file `access.json`. No request waits for that file.

## Attempts to break it

An independent test forced recoveries at a secondary, at a promoted site, after a restore and after an issuer had gained a key. The promoted site kept a replaced key out. The others showed [secondary-key-comes-back](secondary-key-comes-back.md), [recovery-replaces-sound-key](recovery-replaces-sound-key.md) and [recovery-orphans-grants](recovery-orphans-grants.md).
