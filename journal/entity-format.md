# How an entity is stored

Tables are 55% of the main job. Counting the scans of twenty and the batches of ten, an average request of the whole
mix renders 1.25 entities and parses 0.52, each of 300 B to 1 KiB, out of a budget of about 100 µs for all roles.

All timings are the best of eight runs of `go test -bench . ./internal/frontend/table/odata`, on a very busy machine
(load about 70 on 32 cores). Compare them with each other only. Every entity is about 1 KiB of JSON.

## By hand, or `encoding/json`

| entity | stored | parse by hand | parse to a map | render by hand | render from a map |
| --- | --- | --- | --- | --- | --- |
| one long string | 945 B | 0.8 µs | 9.6 µs | 0.3 µs | 3.3 µs |
| one long binary | 721 B | 1.6 µs | 10.5 µs | 0.5 µs | 3.6 µs |
| JSON inside a string | 805 B | 3.2 µs | 9.4 µs | 2.2 µs | 3.6 µs |
| 27 small properties | 493 B | 7.4 µs | 27.5 µs | 2.7 µs | 17.1 µs |

The map columns flatter the library: they leave out types, limits, base64 and the stored form. Even so it would take
9 µs of an average request, against 0.8 to 1.5 µs by hand, with no allocation. The price is a scanner of our own, which a
fuzz test holds to accepting exactly the flat objects that `encoding/json` does, less invalid UTF-8.

The aim was 2 µs each way. The shapes of the main job meet it and the last two do not. A profile of the last is flat,
with no function above a tenth, so it was left alone.

The stored form is a list of (type, name, payload). Storing the JSON itself was not built: a filter, a `$select`, a
merge and each metadata level would all have had to parse it again, and the last row would be twice the size.
Instead each string carries one bit, set while it is scanned, that says it needs no escaping, and a read copies it.

## Binary properties: bytes or base64

| 672 bytes kept as | stored | parse | render |
| --- | --- | --- | --- |
| base64, as sent (commit f828903) | 945 B | 1.4 µs | 0.29 µs |
| bytes, rendered by `encoding/base64` | 721 B | 1.6 µs | 0.84 µs |
| **bytes, rendered twelve bits at a time** | 721 B | 1.6 µs | 0.58 µs |

Base64 still has to be decoded on the way in, to check it, so it saves only on reads: about 0.5 µs of an average
request if every row is binary. For that it puts 31% more bytes through three replicas, every compaction and the
cache, and a filter has to decode before it can compare. We did not measure those costs on a cluster, since the noise
was far above a microsecond. Disks hold data for years, so bytes won, and a table of character pairs took back half of the difference.

## Text

Azure sorts by UTF-16 code unit and counts its limits in them. Keys, names and strings are all kept in CESU-8, so
`bytes.Compare` is Azure's order in the LSM and in filters alike, and a lone surrogate, which JavaScript and .NET can
send, survives. It differs from UTF-8 only beyond U+FFFF, where it takes six bytes for four.

## Wrong guesses

- The first plan annotated whole doubles with `Edm.Double`, so that `5.0` could not be taken for an integer. The Go
  SDK decodes any such property as nil. Finite doubles now go bare, always with a point or an exponent.
- The first version checked the keys in the body of an update. Microsoft's own tests show that Azure ignores them.
- Parsing and planning a scan's filter took 2.5 µs, because the space after every word was looked up in the Unicode
  tables. Without that it took 1.7 µs (single runs). It is parsed at the front-end and again at the owner, which is
  cheap enough, at 5% of requests, that no compiled form travels between them.
