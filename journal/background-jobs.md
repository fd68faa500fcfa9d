# Background jobs: one gate, and rules that wait after a loss

## The problem

Independent tests found four bugs with one cause: [removed-rule-returns](bugs/removed-rule-returns.md), [withdrawn-webhook-served](bugs/withdrawn-webhook-served.md), [cooling-blocks-import](bugs/cooling-blocks-import.md) and [cooling-strands-rename](bugs/cooling-strands-rename.md).
A client's request passes a front-end, which knows that an account is closed. A background job passed nothing, and had to remember each state of an account by itself. Its writes were a client's commands, so imports and renames took them for a client's.

## The jobs

`Snapshot.JobsOf` fails while an account is closed, is being filled from its other site, or is being promoted. It is the only source of the rules that are in force.

| Job | Where it runs | How it is held back |
| --- | --- | --- |
| Expiry of blobs, versions and rows, cooling, and the feed's trimming | the leader | Each step asks the gate. Its commands carry the version that it saw, so no range runs one after a later loss. |
| Delivery to queues, webhooks and the feed | the spool's owner | Each batch asks the gate. The events wait. |
| Closing the feed's segments, and raising the spools' horizons | the leader | The gate gives the list of accounts. |
| The purge of soft-deleted blobs, versions and containers, and of uncommitted blocks | each range's collector | It waits while the account is closed. In a cluster that has never had a loss it asks nothing. After one, a server's first purge fails, and has the accounts read. |
| Finishing renames, and the upkeep of tag indexes | each front-end | They ask the gate of the front-end's copy of the accounts. |
| Forwarding changes to spools | the blob's owner | It is not held back. It reads no setting, and nothing leaves the account. |
| Finishing revocations, and deletes that have been marked | the leader and the front-ends | They are not held back. The first only takes access away, and the second can no longer be undone by anybody. |
| The marks of quotas | the leader | They are not held back. They destroy nothing, and must be right when the account opens. |
| The expiry of messages | each range's collector | It is not held back. A message that has expired can no longer be seen, whether or not its row has gone. |
| Packing an append blob | a front-end | A client's request sets it off, and it changes nothing that can be seen. |

The purge first asked for the least version before it took its locks. The fake store of the unit tests allowed that and a real range does not, so nothing was purged at all. A test of real processes caught it, and the fake now refuses it too.

A restore needs no state here. What it loads lies in staged generations, which no rule can name, and its marks keep the collector off.

## What becomes of a rule that may have come back

The options were reasoned, and only the chosen one was built.

| Option | Outcome |
| --- | --- |
| Apply no rule while the account is closed | That passes the script that showed the bug. But a recovery that is not interrupted opens the account within seconds, and the rule then deletes all the same. |
| Drop the rules with `renew`, as grants are | `keep` would still delete, and its answer is about access. An operator would also have to type every rule again. |
| Give each rule the least version at which it was set, and obey only those of the present one | It needs no write, and nobody can forget it. But a rebuild that loses nothing raises that version too, a promotion does not, and it means nothing in a backup or at the other site. Every cluster that had ever had a recovery would have stopped its rules at the upgrade. |
| A hold in each rule, set no later than the write that opens the account | **Chosen.** It travels with the rule to backups and to the other site. `keep` opens all accounts with one write, so those that have rules now get one write each before it. Clients do not wait for those. |

A promotion and a restore hold the rules too. Both go back in time, and a wrong rule is one of the likelier reasons for a restore.

## How the hold is stored

| Form | Outcome |
| --- | --- |
| A new field in the rule | This was built first, on the wrong guess that 0.9.0 might safely drop it. [Any command of that release](bugs/old-release-frees-held-rule.md) that wrote the account's row then freed the rule. |
| A list of its own, outside the rules | 0.9.0 would drop the whole rule without a word, and data that must expire would stay. |
| A negative age | 0.9.0 deletes no blob by one, but would delete every row. |
| The rule's own ages, longer by 200 years | **Chosen.** Every release keeps them, replaces or removes the rule by its usual name, and finds nothing to delete. No field is new. |

Held rules are a notice in the status, and leave the verdict healthy. As a cause they would have kept `strake status --wait` from ever ending a recovery.

## What it costs

After such a loss, data grows until the operator runs `strake account resume`. Each step of a rule, which covers up to 2,000 blobs, looks its container up once more.
