# Gathering the load on fewer owners

**A large cluster divides its load among an eighth of its servers, and no longer a quarter. Load that lies on more is moved together, one range a second at most. Machines that usually lose time to their hosts are chosen last.**

## The problem

The balancer meant to use only as many servers as the load needs, but that only governed where it sent ranges. Nothing ever emptied a server, so 586 of 600 owned some of the load in the sixth large run.
[On ten machines](sharing-packets.md), at 7,500 requests/s, a request cost 887 µs with 30 owners, 743 with eight and 640 with four, and p99 fell from 21 ms to 15. Four owners had 1,900 requests/s each.
An eighth of 600 servers have 2,000 each at the customer's peak, which is under a third of what saturated an owner there.

## Options

| option | why, or why not |
| --- | --- |
| Empty every spare server | The customer has 10,000 ranges, most of them nearly idle. Their data is better spread, and moving them gains nothing. Not built. |
| Gather at once | That is hundreds of flushes and cold caches together, for a gain that is never urgent. Not built. |
| **Move only ranges with over 3% of a share, from the lightest servers first, within [the budget](budget-for-changes.md)** | Chosen. It stops when a quarter more servers are in use than are needed. It fills a server to one share, and relief begins at 1.3, so the two do not undo each other. |

In the balancer's model, with 1,200 equal ranges on 600 servers, the busiest 112 went from 69% of the requests to 94%, in 452 moves over 20 minutes. Nineteen more followed in the next five, and no server passed 1.5 shares meanwhile.
The saving in processor time is that of the ten machines above, where the ranges were placed by hand. Gathering has not run on real machines.

**It costs changes.** The model of the large run, which begins spread over every server, now makes 176 where it made 110, and 154 of those gather. The budget is then used up, so its merges wait.
A cluster under steady load is also no longer at rest from its first minute, so the model's tests of rest count these moves apart. A surge's parts are left alone for a minute, as is a range that has had a queue, or that an operator has placed.

With only an eighth of the servers needed, there is a choice of machines. One that has lost 3 points more of its time than the median over the last half minute counts as that much busier, twice over. That weight is a guess, and has only a unit test.
