# proxied-write: behind the recommended HAProxy, an abandoned write overwrote a later one

## How it showed

A client's packets were dropped for a while. It gave up, closed, waited 10 s, and wrote a new value. When the link healed its kernel sent the old request again, and
through HAProxy the old value replaced the new one 15 times of 80. Without the proxy it never did.

## Cause

A front-end learns that a client is still there when the client's kernel acknowledges some bytes. A proxy's kernel acknowledges them in its place, even if TLS is passed through.

## Fix

We recommend and ship a balancer that forwards packets: `deploy/balance.sh`, which keeps nftables' NAT pointed at the front-ends that are ready. The HAProxy configuration is gone.

The balancer at first masqueraded, so every client had its address, and a `sip` that admitted one admitted all. It now only rewrites the destination, and each front-end routes its answers back through it.
Direct return was rejected on paper: the balancer would see only half of each connection, so NAT could not keep it on one front-end when the set of ready ones changes.

Requests that come through a proxy are served. Refusing those with `Via` or `X-Forwarded-For` was proposed, but would stop working deployments and miss a proxy that only relays TCP.
`trusted_proxies` lets such a deployment see its clients' addresses. It changes nothing about late writes.

## Why no server can fix it

No front-end can give the promise behind a proxy that ends TCP. Take two clients. One sends a write now, and waits. The other sent the same bytes a minute ago and closed, its kernel delivers them now,
and its FIN and its resets are lost. The proxy passes on the same bytes at the same times for both, and nothing else: a client that waits for an answer sends only acknowledgements, and those
end at the proxy. The first write must be applied, and the second must not be.

Nothing in the request helps. `x-ms-date` cannot tell a delay from a slow clock, and Go's SDK sends none with a signature. `x-ms-client-request-id` can pair a retry with its original,
but not with a later, different write. The PROXY protocol carries addresses, and no sign of life.
The late write is still linearizable, since its client never had an answer, and an ETag stops it.

## Tests

The suite `balancer` of `make conformance`, with the script in a network namespace of its own. `test_a_write_that_was_given_up_on_does_not_come_back` fails with HAProxy in the script's place.
`TestTheBalancerFollowsTheFrontendsThatAreReady` runs the script's checks without the kernel's part.

`test_a_write_that_was_given_up_on_does_not_come_back` waits only for sockets to the balancer, since a connection between nodes may have the same port. Somebody else found that as strict, by reading: its clients connect to nothing else.

## Cost

The balancer needs root and nftables, a route back from each front-end, and a machine that is neither a client nor a front-end. It takes IPv4 addresses, not names. A connection to a front-end that has just died is not tried at another,
so for a second or two some clients must retry.

## Tried and failed

These were settled by argument, and none was built.

| to make a proxy safe | why not |
| --- | --- |
| Send the early bytes, and wait for the hang-up that they provoke | The reset can be lost, so silence proves nothing. |
| Have the proxy close connections that are quiet for a second | Clients would meet errors at every pause, and each late segment of a long body renews the time. |
| Compare `x-ms-date` with that of earlier requests | A connection's first request has none before it, and a signature needs no date. |
| Ask for a TLS key update | A client need not reply until it next writes. |

## Left

Behind a proxy that ends TCP, the write can still come back. That is [a stated limit](../../docs/guarantees.md), and no longer a known issue.
`TestAProxyThatEndsTCPIsItselfTheClient` plays the proxy, passes on a write whose client closed over a second before, and requires that it is admitted.

## Attempts to break it

The argument and the forwarding held. The checks did not: they wanted a certificate that names the front-end's address, which an operator's own does not, nor that of a node that is known by its name.
Every check then failed, and the script forwarded to all front-ends, dead ones too. It no longer checks the certificate, as clients do that for themselves.
