# news-fails-command: a command on a link failed if its site heard of the link's end just then

## How it showed

`TestBothSitesMatchAModelAfterEachChangeOfPrimary` failed one whole run of CI in four. It starts a lost primary again, and at once runs `strake site link --discard`, which ended with "the link has changed meanwhile; try again".

## Cause

A command reads the sites' links, checks them, and then changes each only if its role is still the same. That keeps two operators apart.
But a site also changes its role by itself, when it hears that the other has been promoted or unlinked: a primary is deposed, and a secondary is detached.

The promoted site tells the other every 3 s. In the log it last failed to at 46.593 s, so it got through at about 49.593, and the command began at 49.555.
We had suspected the recent changes to links, but 0.9.0 has the same code.

Forcing the news before each change of each command showed the same failure in `site promote`, `site resume` and `site unlink --discard`.
A promotion is the worst of these, since it is given in a hurry.

## Fix

A command that is overtaken by that news begins again at its first check, so it does what it would have done a moment later: it succeeds, or gives the true reason why not. A site hears of an end once for each link, which bounds that.
A secondary that was still being filled had taken a new step for each repeat of the news, and now takes one. Any other change still fails the command, since it comes from another operator.

## Tests

`TestEveryCommandInEveryPairOfStates` now has the leaders meet just before each change of each command, in each of its 73 pairs of states. The result must be that of the command before they met, or after. Without the fix 62 cases fail.

## Tried and failed

We thought of letting the change go ahead on the new role. But the checks were made for the old one, and a deposed site must not resume.
