# Declared accounts

## The problem

A second `strake account create` failed, and that command took no keys. So a script that set accounts up could not be run twice, and Kubernetes had nothing to run at an install.

## Plan, and then act

| Option | Why not |
| --- | --- |
| Run every single command again, and ignore "exists already" | A mistake on the last line comes after the first has been changed. Each run raises the accounts' version, and every front-end reads them again. There is no dry run. |
| Store the file, and have the leader converge on it | It is a second home for every setting, and undoes an operator's command behind their back. [Keys had two homes](one-home-for-keys.md), which cost sixteen bugs. |
| **Compare the file with the cluster, and make a list of steps** | Built. A dry run prints the list. |

The limits on an account's grants, rules and subscriptions were checked inside each change. They are now values that the plan asks too, so a file that would pass one is refused whole.

## What an interruption leaves

Most changes are stored first, and then put in force in each range. A run that is killed between the two leaves a cluster that matches the file, and a second run would find nothing to do. The single commands meet that by enforcing even when nothing differs. So the plan has silent steps that do the same for each account, container and issuer that the file names. They change no version.

## Keys

A file outlives a rotation. After `strake account rotate` for a leak, the next run would have put the leaked key back. The account's row remembers its former keys, so the plan refuses them. That is also why the command needs format 9.
A grant that was revoked by hand does come back. Nothing remembers those, and giving a grant again is often what is meant.

## Lines

The TOML decoder names the line of a wrong type or an unknown setting, but not of a value that is wrong for the cluster. A second pass over its syntax tree notes the line of every key and element. A mistake in a setting that is absent is given its table's line.

## Left out

`--prune` deletes no account, container, table or queue. A renamed entry in a file would otherwise destroy data.
