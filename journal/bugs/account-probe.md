# account-probe: the time of a refusal told a stranger whether an account exists

This is recorded as [a claim withdrawn](#the-claim-is-withdrawn), and not as a fix. What it describes still happens.

## How it showed

In an independent test of the known issues, an anonymous read was refused in about 5 ms for each of ten accounts, and in about 51 ms for each of ten unused names.

## Cause

Only an unknown name waits for the accounts to be read again, and those reads are 50 ms apart. Only a known one has its container looked up.

## The attempted fix, since removed

A request without a credential is refused after a whole number of steps of 150 ms, and either way fits in one. So is a preflight.
The refusal of any stranger who names an `Origin` takes one more step, since only an account has CORS rules to look up.

## Tried and failed

Giving both kinds of name the same steps sent requests for unknown accounts to the ranges, and `TestAnonymousStrangersCannotFloodTheAccountsOwner` failed with 1,020 commands.

## Cost

Such a refusal takes 150 ms, or 300 ms with an `Origin`, where it took 5 to 100 ms.

## Left

The names of accounts are still no secrets, and in Azure they are in the DNS. An account shows itself by its CORS rules, its default version or its role at a secondary. The interface demands each: a browser's preflight has no credential and must be answered by the rules, and a secondary is promised to answer 503 for the account's own name. Leaving the default version out of refusals was built and undone, since `test/auth` demands it there, as released.
It also shows when a look-up outlasts the step or gets 503, as in a failover or a flood. To hide that, an unused name would have to wait for ranges too, which [was tried](#tried-and-failed), or every refusal would have to take a request's whole 10 s.

## Attempts to break it

In an independent test on real processes at 50d49dc3, seven kinds of request to the three services were timed once for an account and once for an unused name, with and without an `Origin`. Each pair had the same answer, and times within 5 ms.

## The claim is withdrawn

Nothing has been fixed. The mistake was to treat this as a bug: the section above shows that the interface itself gives an account away, so no delay could ever hide one. In Azure a name is a host name, and a call exists to ask whether one is taken. `SECURITY.md` already said that names are no secrets, and now says no more than that.

The delay hid a name only from someone who did not try a preflight. It cost every anonymous refusal 150 ms, and a client that signs in after a challenge begins with such a refusal. So the delay and its two tests are deleted. The bounds on what strangers can make the ranges do never rested on it, and their tests remain.
