# What an HTTP proxy can do to a write

**Strake adds no protection against a write that a proxy delivers late. It does assume that no proxy sends a request twice, and its example configurations see to that.**

## A late write

A proxy may hold a write after its client has given up, and deliver it after a later one. [That had been treated as a bug](bugs/proxied-write.md), and the README warned of it among the main limits.

It breaks no promise. The client never had an answer, so linearizability lets the write take effect at any later time. Azure accepts a signed request for 15 minutes too, and there also only an ETag stops the old value from returning.
So [the bound on a write's life](../docs/reference/late-writes.md) stays as it is, and counts from the front-end's TCP peer. We built nothing more, and took the warning out of the README.

## A repeated write

**We had been guarding against the rarer hazard.** With its defaults, nginx sends a PUT to another front-end when the first one dies. In two runs of two at 82e5cbd1, one Append Block got one 201, and its block was appended twice.
With `proxy_next_upstream off` the client got 502, and the block was appended once.

A front-end cannot tell such a request from a new one, since a client may rightly append the same bytes twice. So this is [an assumption of the guarantees](../docs/guarantees.md#assumptions), and `make test-proxies` tries the configurations for HAProxy and nginx.
