# no-challenge: a request without credentials got 403, and so some clients could never sign in

## How it showed

*Authorize with Microsoft Entra ID* prescribes 401 with a bearer challenge. With `EnableTenantDiscovery`, the current .NET SDKs send no token until they have had one, by a reading of their source. Thirteen live tests of version 11 expect 404 for a private blob.

## Cause

Every refusal of credentials had one code, whether they were wrong or absent.

## Fix

One function, through which every answer of the three services passes, turns that refusal into what the request's version prescribes if the request had no credentials. Inside the front-end it stays a 403. Giving it a new code at its source was the first idea, but the same refusal is made for the source of a copy or a rename, whose request does have credentials, and three callers tell refusals apart by their code.

Strake takes a request with no version for one of the latest, and Azure for one of the oldest. Here we follow Azure, since such requests come from browsers, unless the account has a default version.
We found no word on what queues and tables answer under older versions, so they keep 403. A cluster that trusts no issuer still answers 401, with a challenge that names none.

A front-end's copy of the issuers may be 3 s old, so one that knows of none looks again first, for at most a second.

## Tests

`TestARequestWithoutCredentialsIsAnsweredAsItsVersionPrescribes`.

## Cost

An anonymous caller learns the address of an issuer, as one with a false token already did.

## Attempts to break it

An independent test sent requests with no credentials to real processes, once each. Under version 2021-12-02 a private container, a missing one, a missing account, the account itself, a queue and a table all got 401. Under 2018-11-09 the four of the Blob service all got 404, so neither answer tells which containers exist.
