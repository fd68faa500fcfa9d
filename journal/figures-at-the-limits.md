# The figures after the work at the limits

**A crowd now costs little, and three nodes hold 150,000 requests/s in memory on a quiet host. On disk they still do not hold 90,000 for a minute, and there the tail was longer than 0.9.0's in five pairs of six.**

78625918 (0.9.0) and 66eca4b5 (*now*) ran by turns on 32 virtual EPYC cores, three times each, under the newer generator. [The manual](../docs/performance.md) has the commands. Each cell lists the runs in order, and none is left out. No answer was wrong.
Each load had a fresh cluster, but for the light one, which followed 30,000/s on the same. The limit on open files was 20,000. The build lacks 58d2b2cb, which halves the rounds beside a crowd.

| | 0.9.0 | now | target |
| --- | --- | --- | --- |
| The hot depot for 60 s on disk, within the latency targets | under 90,000/s | under 90,000/s | 120,000/s: **missed** |
| The same in memory, for 25 s | 120,000/s, in one run of two | 150,000/s, in two of three | 150,000/s: met when nothing is stolen |
| 16,384 clients' rate over 2,048 clients' | 0.85, 0.83, 0.77 | 0.90, 1.04, 0.97 | 0.95: met in two, one of them against a run with 4% stolen |
| Their longest wait, s | 3.3, 3.5, 3.7 | 0.57, 0.59, 0.35 | 1: met |
| CPU a request at 90,000/s, ten nodes over three | 1.56, 1.65, 1.67 | 1.62, 1.66, 1.64 | 1.25: **missed** |

## Short loads

| | build | requests/s | median, ms | p99 | longest | CPU a request, µs | stolen, % |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 2,048 clients, in memory | 0.9.0 | 137,403, 143,374, 143,996 | 12.8, 12.5, 12.8 | 49, 43, 42 | 201, 193, 172 | 152, 135, 134 | 1, 5, 5 |
| | now | 166,803, 151,438, 164,645 | 11.5, 12.3, 11.8 | 30, 33, 30 | 54, 68, 68 | 123, 130, 125 | 0, 4, 0 |
| 16,384 clients, in memory | 0.9.0 | 116,984, 118,452, 110,964 | 74, 84, 82 | 901, 786, 901 | 3,342, 3,473, 3,670 | 165, 160, 168 | 1, 1, 3 |
| | now | 149,591, 157,724, 160,176 | 102, 86, 98 | 270, 295, 246 | 573, 590, 352 | 179, 131, 129 | 0, 0, 0 |
| 90,000/s, three nodes, in memory | 0.9.0 | 90,001, 89,992, 90,001 | 4.1, 3.1, 3.2 | 10.8, 7.8, 7.5 | 22, 17, 16 | 159, 150, 148 | 5, 0, 0 |
| | now | 90,006, 90,004, 89,994 | 2.43, 2.50, 2.30 | 6.3, 6.3, 6.3 | 16, 20, 18 | 144, 143, 139 | 0, 0, 0 |
| The same on ten | 0.9.0 | 90,020, 89,983, 89,969 | 3.3, 3.1, 3.3 | 9.2, 8.2, 9.0 | 34, 23, 42 | 248, 247, 247 | 1, 0, 0 |
| | now | 89,981, 90,034, 90,004 | 2.02, 2.82, 1.98 | 5.0, 8.7, 4.9 | 12, 28, 14 | 233, 237, 228 | 0, 3, 0 |
| HTTPS | 0.9.0 | 100,835, 99,950, 102,365 | 5.5, 5.6, 5.5 | 10.5, 10.8, 10.5 | 36, 24, 24 | 161, 159, 157 | 1, 1, 0 |
| | now | 108,723, 111,421, 111,291 | 5.0, 5.0, 5.0 | 10.0, 9.7, 9.7 | 60, 19, 20 | 159, 151, 155 | 0, 0, 0 |
| Rows | 0.9.0 | 147,745, 128,097, 158,621 | 3.5, 3.8, 3.3 | 7.8, 9.5, 7.4 | 15, 35, 17 | 96, 105, 88 | 0, 3, 0 |
| | now | 157,523, 152,828, 164,926 | 3.2, 3.3, 3.1 | 7.5, 7.7, 7.0 | 51, 41, 39 | 90, 94, 86 | 0, 0, 0 |
| One key | 0.9.0 | 139,571, 135,265, 147,639 | 3.7, 3.8, 3.5 | 8.1, 8.1, 7.5 | 14, 12, 14 | 87, 91, 81 | 0, 0, 0 |
| | now | 146,413, 151,344, 161,648 | 3.4, 3.5, 3.2 | 9.7, 7.4, 6.9 | 27, 13, 11 | 78, 79, 76 | 0, 0, 0 |
| One queue | 0.9.0 | 93,232, 92,444, 91,955 | 5.5, 5.5, 5.5 | 8.4, 9.0, 8.7 | 12, 14, 12 | 87, 91, 91 | 0, 0, 0 |
| | now | 110,324, 106,008, 113,101 | 4.6, 4.7, 4.5 | 7.5, 7.9, 7.4 | 11, 13, 12 | 76, 79, 73 | 0, 0, 0 |
| Gets of 64 KiB | 0.9.0 | 52,063, 53,072, 52,672 | 2.30, 2.24, 2.30 | 5.2, 5.1, 5.2 | 12, 9, 9 | 206, 200, 203 | 0, 0, 0 |
| | now | 56,373, 58,707, 58,472 | 2.11, 2.05, 2.05 | 5.0, 4.7, 4.9 | 10, 8, 9 | 196, 183, 183 | 0, 0, 0 |
| Puts of 64 KiB | 0.9.0 | 6,168, 6,650, 6,189 | 20, 18.9, 20 | 32, 32, 34 | 50, 109, 115 | 1,220, 1,099, 1,122 | 0, 0, 0 |
| | now | 6,629, 6,448, 6,496 | 18.9, 19.5, 18.9 | 37, 34, 36 | 72, 50, 86 | 1,072, 1,018, 999 | 0, 0, 0 |
| Puts of 1 MiB | 0.9.0 | 486, 483, 431 | 56, 59, 66 | 184, 168, 180 | 401, 233, 254 | 11,659, 11,202, 11,353 | 0, 0, 0 |
| | now | 504, 379, 458 | 55, 76, 62 | 160, 225, 168 | 188, 287, 238 | 10,457, 11,653, 10,306 | 0, 0, 0 |
| Blobs of 16 MiB | 0.9.0 | 67, 63, 61 | 36, 213, 34 | 1,147, 1,081, 1,016 | 1,245, 1,147, 1,081 | 93,300, 94,974, 91,148 | 0, 0, 0 |
| | now | 67, 48, 61 | 36, 303, 209 | 836, 2,032, 1,835 | 1,032, 2,359, 1,933 | 84,950, 101,250, 86,923 | 0, 0, 0 |
| Cold rows | 0.9.0 | 20,001, 20,001, 19,999 | 1.60, 1.57, 1.60 | 3.2, 2.94, 3.0 | 13, 9, 7 | 235, 236, 232 | 0, 0, 0 |
| | now | 20,002, 20,000, 19,998 | 1.28, 1.57, 1.25 | 2.94, 3.2, 2.88 | 6, 8, 6 | 177, 213, 176 | 0, 0, 0 |
| A heavy account | 0.9.0 | 244,112, 230,653, 233,249 | 12.8, 14.3, 14.8 | 127, 111, 90 | 238, 303, 242 | 81, 84, 84 | 0, 0, 0 |
| | now | 243,156, 207,341, 247,920 | 14.6, 16.9, 14.3 | 51, 61, 57 | 72, 102, 84 | 81, 88, 79 | 0, 5, 0 |
| The light one beside it | 0.9.0 | 999, 999, 999 | 8.7, 8.2, 6.9 | 18.4, 18.4, 17.9 | 23, 32, 31 | not measured | 0, 0, 0 |
| | now | 1,000, 996, 999 | 6.9, 8.4, 6.9 | 18.4, 23, 17.9 | 32, 35, 28 | not measured | 0, 5, 0 |

No request failed. In 0.9.0, the 16,384 clients retried 288,000, 305,000 and 293,000 times, and the heavy account 8,122 times in its second run. The newer build caused no retry.
A run of 16 MiB blobs has about 200 requests, so its p99 is nearly its longest wait.

## Fixed rates

These ran on a second machine. There was no time for 0.9.0 at 150,000/s, which is over its saturated rate, nor for its third run at 120,000/s, for 120,000/s on disk, or for a profile.

| | build | row reads: median, ms | p99 | row writes: median | p99 | longest of all | CPU a request, µs | stolen, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 150,000/s, in memory | now | 4,850, 2.69, 2.94 | 10,486, 7.4, 9.2 | 4,850, 5.6, 6.0 | 10,486, 12.3, 13.8 | 10,486, 45, 80 | 154, 129, 131 | 14, 0, 0 |
| 120,000/s, in memory | 0.9.0 | 2.30, 1,835 | 7.8, 4,719 | 5.5, 1,933 | 13.1, 4,719 | 70, 6,816 | 159, 177 | 0, 9 |
| | now | 8.7, 1.98, 1.82 | 221, 6.7, 5.2 | 13.8, 4.2, 3.9 | 233, 11.0, 9.2 | 352, 53, 40 | 145, 130, 126 | 13, 0, 0 |
| 90,000/s, on disk | 0.9.0 | 1.82, 1.82, 1.86 | 6.0, 5.1, 5.2 | 5.2, 5.9, 5.2 | 26, 42, 16.4 | 102, 160, 65 | 156, 151, 157 | 2, 0, 0 |
| | now | 2.30, 1.66, 1.60 | 59, 123, 4.6 | 6.9, 5.1, 4.3 | 92, 262, 21 | 319, 606, 147 | 167, 149, 149 | 6, 0, 0 |
| 30,000/s, on disk | 0.9.0 | 1.06, 1.15, 1.06 | 2.62, 3.0, 2.69 | 2.82, 3.0, 2.82 | 5.4, 6.1, 5.6 | 14, 14, 15 | 218, 229, 209 | 0, 0, 0 |
| | now | 1.15, 1.01, 1.01 | 2.94, 2.62, 2.56 | 3.0, 2.69, 2.62 | 5.8, 6.0, 5.0 | 14, 74, 12 | 228, 194, 189 | 0, 0, 0 |
| 2,000/s, on disk | 0.9.0 | 0.50, 0.77, 0.53 | 1.73, 2.05, 1.73 | 1.44, 1.98, 1.47 | 3.5, 4.2, 4.0 | 10, 9, 14 | 747, 895, 777 | 0, 0, 0 |
| | now | 0.69, 0.44, 0.44 | 2.43, 1.76, 1.66 | 1.95, 1.38, 1.28 | 5.2, 7.8, 3.3 | 43, 31, 10 | 904, 727, 664 | 0, 0, 0 |

Three runs in memory were spoiled by stolen time. At 150,000/s, ours served 111,000/s, and 39,619 requests failed. At 120,000/s, ours kept the rate, and 0.9.0's served 100,000/s with 505,000 retries. No other run had a failure or a retry.
At 30,000/s, a request wrote 4,177, 4,477, 4,762 bytes, against 6,874, 6,548, 6,485 in 0.9.0. The light load's p99 of writes was **worse** in two pairs of three.

## The minute on disk

Both builds wrote 3,100 to 3,200 bytes a request. Ours missed a target in 7, 9 and 3 of the twelve windows of 5 s, and 0.9.0 in 3, 6 and 2.
The host stole up to 15% of a second from our first run, and up to 16% from 0.9.0's. **It stole nothing from our second, in which reads too had a p99 of 123 ms.** Reads stayed at 5 to 6 ms in all of 0.9.0's runs.
That run was slow from its first window, and the run of 0.9.0 just before it was that build's worst, so a slow spell of the disk may have covered both. But these runs did not record their syncs, and three pairs cannot tell a spell from a fault of the build. The next step is to repeat them with `--explain`.

## The minute on disk, again

The newer build had always run second, so we repeated 90,000 requests/s on another host with d23556cb first, and with `--explain`. The host's share is the time that its processors were waited for.

| | d23556cb | 0.9.0 |
| --- | --- | --- |
| Row writes' p99, ms | **254, 51,** 12.3 | 65, 27, 113 |
| Their median | 7.2, **7.3,** 4.2 | 7.3, 5.5, 5.1 |
| Row reads' p99 | **184, 6.9,** 5.0 | 15, 5.5, 13 |
| Puts' median | **17.9, 17.4,** 8.5 | 13.1, 10.0, 9.0 |
| The host's share, % | 4, 1, 0 | 4, 1, 0 |

The third run of d23556cb is the only one of twelve that met the targets. In every run the slowest second had a sync of 16 to 256 ms.
**Five pairs of six suggest a regression, and do not prove one.** [Blobs that take turns](blob-turns.md) are the first thing to switch off and on within one run, since puts were slower too, though that change did better in its own three pairs.
