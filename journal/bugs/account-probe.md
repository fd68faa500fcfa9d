# account-probe: the time of a refusal told a stranger whether an account exists

## How it showed

In an independent test of the known issues, an anonymous read was refused in about 5 ms for each of ten accounts, and in about 51 ms for each of ten unused names.

## Cause

Only an unknown name waits for the accounts to be read again, and those reads are 50 ms apart. Only a known one has its container looked up.

## Fix

A request without a credential is refused after a whole number of steps of 150 ms, and either way fits in one. So is a preflight.
The refusal of any stranger who names an `Origin` takes one more step, since only an account has CORS rules to look up.

## Tried and failed

Giving both kinds of name the same steps sent requests for unknown accounts to the ranges, and `TestAnonymousStrangersCannotFloodTheAccountsOwner` failed with 1,020 commands.

## Tests

`TestAnAnonymousRefusalTakesAsLongWhetherOrNotTheAccountExists`, in `internal/frontend`.

## Cost

Such a refusal takes 150 ms, or 300 ms with an `Origin`, where it took 5 to 100 ms.

## Left

The names of accounts are still no secrets, and in Azure they are in the DNS. An account shows itself by its CORS rules, its default version or its role at a secondary. The interface demands each: a browser's preflight has no credential and must be answered by the rules, and a secondary is promised to answer 503 for the account's own name. Leaving the default version out of refusals was built and undone, since `test/auth` demands it there, as released.
It also shows when a look-up outlasts the step or gets 503, as in a failover or a flood. To hide that, an unused name would have to wait for ranges too, which [was tried](#tried-and-failed), or every refusal would have to take a request's whole 10 s.
`TestASlowRangeShowsNoAnonymousCallerThatItsAccountExists` shows it, and is expected to fail.

## Attempts to break it

In an independent test on real processes at 50d49dc3, seven kinds of request to the three services were timed once for an account and once for an unused name, with and without an `Origin`. Each pair had the same answer, and times within 5 ms.
