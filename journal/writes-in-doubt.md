# Writes in doubt

**Each log record holds its attempt's ID and its reply. A router whose write was never answered asks the key's present owner, and then gives the true answer or sends the write again.
A checkpoint keeps no outcomes, only a horizon: the point up to which they are forgotten.**

## The problem

A write that was in flight when its owner died got 500. The client's SDK then sent it again blindly, so an insert could meet its own row and fail with 409, an append could land twice,
and a receive hid messages that nobody had been given.

## Where the proof is kept

"It is not in the log that I replayed" proves nothing by itself, since a checkpoint may have dropped it.

| option | cost |
| --- | --- |
| A row for each attempt, in the range's own tree | Survives everything, but doubles the memtable inserts of a small write, and each row is flushed, compacted and deleted. |
| Unacknowledged outcomes in the root, as in RIFL | Each front-end must acknowledge replies to each range. With hundreds of them and a trickle from each, roots in etcd grow by kilobytes. |
| Keep log extents for a request's life after a checkpoint | Splits and merges would have to carry logs, which today they never do. |
| A horizon by sequence number | The router needs a recent sequence number of that range, and a quiet one has none. |
| **A horizon by the attempt's own label** | Three numbers in the root. An attempt within it is answered 500, as before. |

Only the last was built. An attempt is labelled with its claim and with the router's estimate of the owner's clock, which it has for the [deadline](life-of-a-write.md) anyway. The root keeps the highest label that its tables
cover. The label need not be right: a wrong one can cause a 500, and never a wrong verdict. Claims on a key are in a total order, so a split copies the horizon and a merge takes the higher.

This suits the case that matters. A write that is in flight at a crash was sent milliseconds before it, and a checkpoint takes longer than that. The new owner keeps what it replayed in memory for a
request's life, whatever checkpoints it makes. What is lost is a write whose answer goes missing *and* whose range is flushed before the router can ask.

## Asking, rather than resending with the same ID

A resend that the owner recognises would save a round trip. But the first attempt may still arrive, after the second was refused with 412, and then be applied. And a hang-up needs a question that sends nothing again.
So there is one question, `partition.Resolve`, whose answer is final: an owner that says "not applied" of its own claim remembers to refuse that attempt until its deadline.

## What it gives and costs

`strake chaos --faults kill,pause --seed 9` ran for 100 s at 1,500 requests/s, with eight kills and six pauses. It recorded 72 answers of 500 on the commit before b5bdeac, and none on a build just after f9b88c7 (one run of each).
Clients of the harmed node's own front-end still lose their connections.

Under `depots` the ID and the reply add 25 bytes to the average record, which is 2.5% of what is logged before compression: 17 bytes for a row, and about 60 for a message that is put.
Remembering an attempt takes 35 ns, and a range keeps at most about 512 KiB of its own. A write's whole way through the router took 2.3 to 2.4 µs before there were deadlines, and 2.5 to 2.8 µs
with them and with this (`BenchmarkExecute` with a write, three runs in turn). That is too little to show in a server's time for a request, so we did not try.

## What went wrong on the way

- A request's body used to be recycled on success. Now a request can succeed while an earlier attempt still sits in the queue of a dead connection. So the router recycles it, and only if there was no doubt.
- Four scenarios of the simulation failed because the write that they meant to lose was now sent again, and applied.
- A receive's reply holds the texts of its messages, which would have been logged twice. It logs the names of its holds instead, and the reply is made again from them.
