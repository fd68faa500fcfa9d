# Files that people type

An operator writes or edits a few files by hand, often on Windows. We rewrote a sample of each in the ways that editors and people do, one change at a time: line ends, byte order marks, UTF-16, stray spaces, comments, odd letters and wrong values. Each variant was given to the real command, on a cluster of `strake up`.

| file | command | variants | gave the expected result | refused |
| --- | --- | --- | --- | --- |
| the list of hosts | `strake init` | 11 | 9 | 2 |
| the accounts' file | `strake apply --dry-run` | 28 | 12 | 16 |
| `cluster.json` | `strake account list` | 28 | 19 | 9 |
| one key, wrapped as `openssl` writes it | `strake apply` | 10 | 8 | 2 |
| the keys for a restore | `strake backup restore --account-keys` | 10 | 10 | 0 |

No variant was misread, and none crashed a command. For the last row we checked only that the file was accepted, since there was no backup to restore. [An issuer's keys](sign-in.md) had been tried in the same way before.

**One refusal was wrong.** A wrapped key whose lines ended in spaces was "not in Base64", though the spaces cannot be seen. Each line is now trimmed, and `TestAChosenKey` has the case.
We did not remove all spaces, because two keys on one line could then be read as one longer key.

The other refusals were of files that are empty, that are not TOML or JSON, or that have a name which Azure forbids. Each names its file, and those of the first two commands name the line. Lines that end in a bare carriage return are still refused: TOML forbids them, and no current editor writes them.

Encodings gave no trouble because every such file is read by one function, `disk.ReadText`.
