# many-configured-accounts: a front-end with hundreds of accounts in its file was slow to start

## How it showed

An independent test put 1,000 accounts in `node.toml`. After every start the front-ends answered 503 for 37 s, where 0.8.0 took 0.8 s. The first start took 59 s, and over 200 s with 5,000 accounts. No release had this fault.

## Cause

It came with [one home for keys](../one-home-for-keys.md). To warn of replaced keys, the check of the file built the list of all accounts once for each account, and each list searched all rows for each account. So its time was cubic. Seeding also read all the rows again after each write.

## Fix

The list is built once, a row is found by binary search, and seeding reads the rows again only if somebody else has changed them.

In one run each on a busy machine, 1,000 accounts were served 0.5 s after a start, and 5,000 after 1.0 s. The first start took 6.7 and 32 s. That is left: it stores one row for each account in turn, once in the cluster's life.

## Tests

`TestCheckingAConfigurationTakesWorkInProportionToItsAccounts` in `internal/object/account` counts rows and allocations. For 300 accounts, the old code walked 44,850 rows to seed them, and made 208,510 allocations to check them, against 22,243.
