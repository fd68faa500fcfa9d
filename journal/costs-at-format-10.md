# What the changes since 0.9.0 cost the main job

**No cost shows. The host was noisy, so these runs could not show one of a few percent.**

78625918 and 38ef314f ran by turns on 32 cores, three times each, under the newer generator. Each had a fresh `strake up --racks 3 --nodes-per-rack 1 --memory 8GiB` for each of these:

    strake bench depots --depots 1500 --presplit 24 --warmup 2s --duration 15s --rate 30000
    strake bench depots --depots 1500 --presplit 24 --warmup 2s --duration 15s --clients 2048

| | 0.9.0 | now |
| --- | --- | --- |
| At 30,000 requests/s, a row write's median, ms | 6.40, 9.22, 4.03 | 3.39, 3.01, 2.82 |
| Its p99, ms | 117, 184, 19 | 37, 22, 18 |
| CPU a request, µs | 265, 258, 275 | 256, 247, 231 |
| MB/s written | 125, 118, 138 | **137, 174, 186** |
| The generator's stolen time, % | 11, 15, 2 | 4, 1, 1 |
| Saturated, thousands of requests/s | 102, 103, 77 | 118, **98**, 103 |
| CPU a request, µs | 166, 156, 164 | 145, **158**, 139 |
| The gap, ms | 168, 418, 3,146 | 143, 295, 1,606 |
| The generator's stolen time, % | 14, 15, 6 | 12, 8, 1 |

No request failed, and no answer was wrong. No run met the latency targets, and both builds are far below [the figures of a quieter host](../docs/performance.md).
The host took more from 0.9.0's runs, which flatters the newer build. The comparison also includes [the work on the request path](one-machine.md), so it does not isolate the fixes. The main job uses none of the features that they change.
