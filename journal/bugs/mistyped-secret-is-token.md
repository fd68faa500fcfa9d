# mistyped-secret-is-token: a slip in `file:` made the setting its own secret

## How it showed

It was found by an independent test of keys and typed files. With `admin_token = 'File:admin-token'` a node started without a word, and admitted whoever sent that text. An account's key of `/etc/strake/key1` is valid Base64, and was taken in the same way.

## Cause

Whatever lacked one of the two exact prefixes was the secret itself.

## Fix

Every fetch refuses text that starts with a word and a colon, looks like a path or a variable, or names a file that exists. The error has the line, and nothing of the text. A path with capitals that does not exist cannot be told from Base64, and is still taken.
A command that succeeds and leaves an agent behind, which holds its output open, is no longer taken to have failed.

## Tests

`TestAMistypedSourceIsNoSecret` and `TestFetch` in `internal/secret`, and `TestASlipInANodesFileIsRefusedWithItsLine` in `internal/local`.

## What it cost

A chosen token of such a form must now be put in a file. No secret that Strake draws has one.
