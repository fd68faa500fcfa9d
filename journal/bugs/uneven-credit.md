# uneven-credit: with hundreds of front-ends, an account gets less than its share of a saturated owner

The tests of [credit's model](../credit.md) draw 12 shapes. Of 40, three give an account 21 to 26% of the owner's link, where it should have half and the test asks for 35%. All three have 300 routers or more, and links of 5 or 6 MB/s.
On a fourth, with 40 routers, 30% of the requests that cannot be served in time are refused late.

The cause has not been looked for. We suspect the two requests that each router may always have in flight for each range, which favour the account with more ranges.

It is not what starved [crowds of uploads](../crowds-of-uploads.md): these shapes have items of under 64 KiB, and that cure left them as they were.
