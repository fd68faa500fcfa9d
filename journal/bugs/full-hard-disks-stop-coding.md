# full-hard-disks-stop-coding: nothing was coded when room was needed most

It is open. No fix has been tried, since lost data and wrong answers came first.

## How it showed

An independent test of 0.9.0 found it. Seven racks filled their hard disks with coding off, and then turned it on. After 150 s not one byte was coded, in two runs of two. The same blobs on SSDs of that size were mostly coded within a minute.

## Cause

A fragment goes to a hard disk only if that keeps a tenth free, and moves fill each exactly to that tenth. The exception that lets one conversion use the headroom looks at SSDs alone.

## A possible fix

Give hard disks the same exception.

## Test

[Its script](../../test/known/scripts/capacity/full-hard-disks-stop-coding.py) is expected to fail.
