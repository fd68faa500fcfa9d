# Who collects what the dashboard shows

The dashboard needs a history of the whole cluster: rates from every front-end, and load from every range. It must be there when somebody first looks,
cost an idle node nothing, and not grow with the number of nodes that serve the page. Only the third design below was built; the others were rejected on paper.

- **Every node keeps a history.** Any page would survive any failure, but 600 nodes would each fetch 10,000 ranges from the managers.
- **The node that is being watched collects.** It costs nothing until then, but has no past, and a surge is over by the time someone opens the page.
- **The leading coordinator collects**, and other nodes pass the page's question on. It reads the partition manager's rates in its own process every 2 s,
  and asks anyone else only if there is traffic, a page or a scrape. It builds the same `admin.Status` as `strake status`, so their verdicts cannot differ.

A new leader starts with no history, which is just when one is wanted. So the page keeps the frames that it has been sent, and asks only for newer ones.

A frame has at most 128 bands of equally many ranges, each with the rate of its busiest range. A sum would hide one hot range among 78 cool ones.

With made-up statuses of 600 nodes and 10,000 ranges, on a very busy machine, one frame cost the leader 99 ms and 22 MB of garbage, not counting
its 600 calls. Ten minutes of history were 1.7 MB of JSON, and Chromium redrew them in 88 ms. We have not watched a real cluster of that size.

The first heat map coloured by the square root of the rate. In the screenshot one 60,000-request surge had turned all else black, so the scale is now logarithmic.
