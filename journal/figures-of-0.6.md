# Figures of release 0.6.0, beside 0.5.0

Release 0.5.0 (`a85dfd4a`) and `be2025d2` ran alternately, three times each, with default settings and seed 1. Times are in ms, a pair is p50 / p99, and a range is three runs. The checker passed in every run.

## Targets

| Target | Measure | Bound | `a85dfd4a` | `be2025d2` | Result |
|---|---|---|---|---|---|
| R1 | Scale 1: holds | p99 82 | 162-180 / 404-443 | 143-173 / 385-476 | Missed |
| | Writes/s answered; failed writes; failed reads | All; 0; 0 | 95,300-95,600; 0; 0 | 95,200-95,700; 0; 0-362,056 | Missed, and **worse** |
| R2 | Links: writes/s answered of 34,400 | 90% of the capacity | 5,400-9,800 | 15,700-17,300 | About met: 92% or more of the estimate |
| | Hold p99 before; during; failed transactions | At most doubles; 0 | 65-103; 8,145-9,929; 6,482-13,200 | 102-112; 1,988-2,892; 0 | Missed; better |
| | Seconds until holds recover; orders | 5 | 7.0; 7.0 | 7.0; 7.0 | Missed |
| | Cores: writes/s answered of 112,300 | 90% of the capacity | 55,900-59,100 | 53,600-59,100 | Unchanged; capacity not measured |
| | Hold p99 before; during; failed transactions | At most doubles; 0 | 127-276; 4,316-4,453; 0-4 | 222-245; 4,209-4,385; 0-4 | Missed |
| | Seconds until holds recover; orders | 5 | 6.2-7.0; 7.0 | 5.4-7.0; 7.0 | Missed |
| R3 | Hold p99 without scrapers; with them | Rises by 30 | 50-56; 1,343-9,388 | 48-51; 84-280 | Missed; better |
| | Buyers' failed writes; reads. Scrapers' reads/s | No failed write | 16,449-17,280; 9,005-9,489. 2,000-9,000 | 0; 3,245-4,807. 77,000-89,000 | Met for writes; reads still fail |
| R4 | Leader killed at scale 0.4: slowest hold, median / worst | 200 / 300 | 289 / 530 | 343 / 541 | Missed, and **worse** |
| | All killed: seconds to recover; failed writes; reads | 4; 0 | 6.9-7.3; 0-22; 52,701-63,226 | 3.0-4.0; 0; 0 | Met, at the bound |
| | The same on 12 nodes, one run | 4; 0 | Not run | 5.4; 455; 0 | Missed |
| Keep | Holds on `brief`; dollars for a million writes | 42 / 55; 0.35 | 41 / 54; 0.34 | 41 / 54; 0.34 | Met |
| | On `zonal` | 11.5 / 14; 0.35 | 10.9 / 12.9-13.0; 0.34 | 10.9 / 13.0-13.1; 0.34 | Met |
| | Holds at scale 0.4 | 34 / 47 | 32-33 / 42 | 32-33 / 42-43 | Met |
| | Leader killed at the brief's load, median / worst | Median 160 | 136 / 165 | 140 / 156 | Met |
| | It pauses | Median 180 | 182 / 192 | 178 / 196 | Met |
| | Visibility of direct rows: p99; maximum if the node dies | 150; 1,000 | 36; 52-92 | 35; 94-116 | Met |

**Worse than 0.5.0.** None of these was traced.

- At scale 1, 353,430 and 362,056 of about 1.75 million reads failed in two runs, and seat maps had a p99 of 9.7 to 9.8 s. The third run had no failure and 244 ms, and 0.5.0 had none and 207-312. Orders had a p99 of 483-1,011 against 491-535.
- With the leader killed every 5 s, the whole run's hold p99 was 257-276 against 151-231. Two of those runs took 68 and 86 s with the checker, against 52 to 57.
- At scale 0.4 the largest node used 2,354-2,385 MiB against 1,988-2,162. At scale 1 it used less: 3,662-3,734 against 4,262-4,565.
- On `zonal`, each run's slowest hold took 36-43 against 17-34.

The nodes of `cpu` answered about twice the estimated capacity, so that case offered only twice what they served. The scrapers asked for about ten times what they got, not four.

**Not measured:** runs of 60 s for R1 and R2; for R2 the store as the limit, the other factor of each case, and the capacities on this machine; for R3 a host that withholds CPU time; for R4 followers and pauses at scale 0.4; R5 to R7; scale 0.55; Python and Node.js.

## After the later fixes

`a85dfd4a` and `307ccfeb` ran alternately, three times each, by the method below, on another such machine and without a discarded load. No run had a violation or a failed write.

| Case | `a85dfd4a` | `307ccfeb` |
|---|---|---|
| `brief`: holds | 41 / 54-55 | 41 / 53-54 |
| `zonal`: holds | 10.9-11.0 / 12.9-13.2 | 10.8-11.0 / 12.9-13.1 |
| `s.4`: holds | 32-34 / 43-46 | 32-33 / 41-43 |
| `kl.4`: slowest hold, median / worst of 21 | 378 / 1,216 | 439 / 649 |
| `kl.4`: hold p99; failed reads | 188-319; 0-5,486 | 294-351; 0 |

## Method

- One virtual machine with 32 AMD EPYC cores and 128 GiB, which ran nothing else. Its memory was touched first, and one short load was discarded.
- Both builds are `CARGO_PROFILE_RELEASE_LTO=false CARGO_PROFILE_RELEASE_CODEGEN_UNITS=16 CARGO_PROFILE_RELEASE_DEBUG=0 cargo build --release`, not the release profile.
- Each commit has its own clients, emulator and checker, except in `link` and `cpu`. Those need flags that 0.5.0 lacks, so its nodes ran under the new benchmark and the new clients, by `--node-binary`.
- `link` and `cpu` are `overload-links-2x` and `overload-cores-4x` of `benchmarks/run_cases.py`, shortened. Their capacities of 17,000 and 28,000 writes/s were estimated on a busy machine. A recovery of 7.0 s is the end of the run.
- The first run of `be2025d2` had no time left for `dir`, `dack` and `scr0`, so their ranges are two runs. `ka12` ran once.
- `link`, `cpu` and `scr` ran at the same time on separate cores, as did `dir`, `dack` and `scr0`. In `scr` and `scr0`, a wrapper given as `--node-binary` pins each node to one of the cores 18 to 20.

Each case is `taskset -c CORES slotdb bench onsale --json FLAGS`, with these abbreviations:

- `N`: `--preset national`
- `O`: `N --scale .1 --workers 16 --connections 4000 --read-rate 0 --watch-count 0 --timer-resolution-ms 1 --warmup 4 --duration 10 --cooldown 7`
- `S`: `N --scale .02 --workers 16 --stored-rows 5000 --warmup 3 --duration 8`

| Case | Cores | Flags | Further keys of the report |
|---|---|---|---|
| `s1` | 0-31 | `N --duration 30` | `seat_map_read_p99_ms`, `watch_p99_ms`, `order_p99_ms`, `bucket_writes_per_second`, `node_cpu_cores`, `worker_cpu_cores`, `node_max_rss_mib` |
| `s.4` | 0-31 | `N --scale .4 --duration 10` | `seat_map_read_p99_ms`, `watch_p99_ms`, `order_p99_ms`, `bucket_writes_per_second`, `node_cpu_cores`, `worker_cpu_cores`, `node_max_rss_mib` |
| `brief` | 0-31 | `--duration 8` | `dollars_per_million_writes`, `visibility_p99_ms` |
| `zonal` | 0-31 | `--duration 8 --storage-profile zonal` | `dollars_per_million_writes`, `visibility_p99_ms` |
| `kl.4` | 0-31 | `N --scale .4 --warmup 3 --duration 35 --fault kill-leader --fault-count 7` | `fault_slowest_hold_ms` |
| `ka.4` | 0-31 | `N --scale .4 --warmup 3 --duration 20 --fault kill-all` | `fault_recovery_ms` |
| `link` | 0-8 | `O --link-mbit 200 --rate 11900 --hold-share .168 --extra-order-rate 22100` | `warmup_hold_p99_ms`, `failed_transaction_count`, `hold_recovery_ms`, `order_recovery_ms` |
| `cpu` | 9-17 | `O --node-cores 1 --worker-cores 5 --rate 19600 --hold-share .102 --extra-order-rate 92400` | `warmup_hold_p99_ms`, `failed_transaction_count`, `hold_recovery_ms`, `order_recovery_ms` |
| `scr` | 21-31 | `S --scraper-rate 800000` | `scraper_read_count` |
| `kill` | 0-31 | `--warmup 1 --duration 10 --fault kill-leader --fault-count 5` | `fault_slowest_hold_ms` |
| `pause` | 0-31 | `--warmup 1 --duration 10 --fault pause-leader --fault-count 5` | `fault_slowest_hold_ms` |
| `dir` | 0-13 | `--duration 8 --route direct` | `visibility_p99_ms` |
| `dack` | 22-31 | `--duration 8 --fault kill-after-direct-ack` | `visibility_max_ms` |
| `scr0` | 14-17 | `S` |  |
| `ka12` | 0-31 | `N --scale .4 --warmup 3 --duration 20 --fault kill-all --nodes 12` | `fault_recovery_ms` |

## Every run

A line has the case, writes/s answered/offered, `h` (hold p50/p99/maximum), `f` (refused writes/unknown outcomes/failed reads, warm-up included), `g` (generator lag p99), `L` (leader changes), `v` (violations),
the case's further keys, and `t` (seconds, checker included). The cases of a run are listed last first. `host_wait_s` is how long the machine's cores together waited for the host during the run.

```text
# a85dfd4a, run 1: 306 s, host_wait_s 27.3
scr0 1966/1965 h33.3/49.7/71.3 f0/0/0 g0.797 L0 v0  t16
dack 14967/14960 h43.5/59.5/87.1 f0/0/0 g4.75 L0 v0 52.2 t16
dir 14928/14960 h41.7/54.5/61.4 f0/0/0 g1.52 L0 v0 35.7 t16
pause 14955/14956 h42.3/150/187 f0/0/0 g0.561 L5 v0 [186,182,174,175,187] t18
kill 14949/14956 h41.8/112/141 f0/0/0 g0.541 L5 v0 [117,134,130,141,139] t17
scr 275/1850 h229/9388/9928 f4471/12809/9005 g13.3 L0 v0 69370 t34
cpu 55916/112319 h1798/4316/8624 f7323/111238/1 g75 L0 v0 127/0/7000/7000 t46
link 9780/34234 h3617/9929/10293 f101260/139217/283 g387 L3 v0 85.4/6482/7000/7000 t42
ka.4 38540/38545 h36.8/3526/8639 f22/0/52701 g17.6 L1 v0 [7260] t37
kl.4 38408/38412 h34.2/151/530 f0/0/0 g7.05 L7 v0 [236,324,405,250,251,336,530] t55
zonal 14959/14960 h10.9/12.9/26.1 f0/0/0 g0.438 L0 v0 0.335/3.75 t15
brief 14966/14960 h41/53.7/64.6 f0/0/0 g0.541 L0 v0 0.337/4.61 t16
s.4 38610/38627 h32.6/42.2/52.8 f0/0/0 g1.83 L0 v0 3.56/3.62/145/1526/[3.2,4.25,4.01]/9.36/[921,929,2028] t26
s1 95286/95603 h165/443/908 f0/0/0 g98 L0 v0 219/91.7/535/943/[6.64,5.82,6.24]/10.6/[4323,3632,2240] t60
# be2025d2, run 1: 329 s, host_wait_s 40.6
pause 14973/14956 h42.1/151/187 f0/0/0 g0.544 L5 v0 [187,176,167,174,171] t17
kill 14963/14956 h42.1/117/154 f0/0/0 g0.583 L5 v0 [126,126,141,154,137] t17
scr 2015/1988 h45.1/109/133 f0/0/4807 g12.9 L0 v0 616171 t26
cpu 54524/112331 h1665/4217/8868 f365/131677/0 g30 L0 v0 245/4/6200/7000 t46
link 17259/34413 h220/2546/2678 f101415/44/0 g72.8 L0 v0 112/0/7000/7000 t34
ka.4 38563/38548 h34.6/2255/2777 f0/0/0 g12.9 L1 v0 [2980] t37
kl.4 38415/38412 h34.7/276/541 f0/0/0 g6.61 L7 v0 [253,330,460,294,541,408,328] t86
zonal 14960/14960 h10.9/13.1/36.3 f0/0/0 g0.459 L0 v0 0.335/3.79 t16
brief 14988/14960 h41/53.5/64.8 f0/0/0 g0.526 L0 v0 0.336/4.43 t16
s.4 38654/38626 h32.5/42.1/72.3 f0/0/0 g1.82 L0 v0 3.6/3.72/146/1521/[3.25,3.94,4.18]/9.51/[1048,2383,989] t30
s1 95543/95583 h160/385/679 f0/0/353430 g85 L0 v0 9801/74.4/483/936/[5.76,5.46,5.91]/11.5/[3662,3583,2456] t64
# a85dfd4a, run 2: 316 s, host_wait_s 16.1
scr0 1968/1965 h33.4/55.6/82.2 f0/0/0 g0.693 L0 v0  t16
dack 14999/14960 h43.6/58.9/91 f0/0/0 g4.61 L0 v0 56.8 t16
dir 14955/14960 h41.6/55.7/67.5 f0/0/0 g1.48 L0 v0 36.3 t16
pause 14970/14956 h42.2/153/186 f0/0/0 g0.574 L5 v0 [176,186,179,183,182] t16
kill 14942/14956 h42/122/165 f0/0/0 g0.597 L5 v0 [122,142,134,165,144] t17
scr 434/1861 h153/1343/2590 f10655/5794/9321 g10.3 L0 v0 51796 t30
cpu 59062/112326 h1719/4317/9447 f625/105631/2 g32.3 L0 v0 212/2/6400/7000 t45
link 5438/34146 h3633/8145/9821 f39117/283556/959 g60.1 L7 v0 64.6/13200/7000/7000 t60
ka.4 38574/38563 h35.9/3712/8690 f0/0/57596 g14.1 L1 v0 [6860] t37
kl.4 38415/38412 h33.7/187/436 f0/0/0 g5.25 L7 v0 [224,245,251,277,324,436,286] t52
zonal 14958/14960 h10.9/13/34.4 f0/0/0 g0.447 L0 v0 0.335/3.91 t16
brief 14970/14960 h41/54/64.1 f0/0/0 g0.511 L0 v0 0.336/4.2 t16
s.4 38665/38627 h32.3/41.7/79.7 f0/0/0 g1.64 L0 v0 3.25/3.49/149/1532/[3.21,4.23,3.97]/9.29/[963,945,2162] t26
s1 95583/95643 h162/404/1017 f0/0/0 g88.5 L0 v0 312/90/491/935/[6.71,6.26,5.78]/10.6/[4565,2563,3882] t59
# be2025d2, run 2: 324 s, host_wait_s 25.8
scr0 1962/1965 h32.2/48.5/66.6 f0/0/0 g0.667 L0 v0  t16
dack 14961/14960 h43.1/57.7/118 f0/0/0 g4.6 L0 v0 116 t16
dir 14964/14960 h41.4/53.6/86.8 f0/0/0 g1.35 L0 v0 35.3 t16
pause 14954/14956 h42.2/158/196 f0/0/0 g0.56 L5 v0 [196,181,178,181,183] t18
kill 14939/14956 h41.9/122/155 f0/0/0 g0.551 L5 v0 [132,142,140,143,155] t17
scr 1984/1984 h44.2/83.8/125 f0/0/3518 g14.1 L0 v0 715057 t26
cpu 59143/112324 h1705/4209/9399 f2503/109514/1 g39.7 L0 v0 222/0/5400/7000 t44
link 16133/34412 h432/2892/3537 f121344/1/0 g180 L1 v0 102/0/7000/7000 t36
ka.4 38557/38547 h34.5/2069/2596 f0/0/0 g15 L1 v0 [2960] t38
kl.4 38414/38412 h33.8/257/457 f0/0/0 g6.14 L7 v0 [208,255,432,457,343,350,287] t68
zonal 14960/14960 h10.9/13/42.8 f0/0/0 g0.468 L0 v0 0.335/3.78 t15
brief 14976/14960 h41/54/68.3 f0/0/0 g0.556 L0 v0 0.335/3.54 t16
s.4 38593/38627 h33.1/42.8/117 f0/0/0 g2.02 L0 v0 3.91/3.9/147/1517/[4.31,3.25,4.06]/9.86/[1005,1055,2385] t29
s1 95690/95585 h173/464/792 f0/0/362056 g83 L0 v0 9745/73.3/1011/906/[5.29,6.04,6.09]/11.6/[3593,2408,3734] t63
# a85dfd4a, run 3: 307 s, host_wait_s 6.3
scr0 1963/1965 h32.6/51.4/63.1 f0/0/0 g0.658 L0 v0  t16
dack 14971/14960 h43.3/57.5/105 f0/0/0 g4.49 L0 v0 91.9 t15
dir 14965/14960 h41.5/54/61.9 f0/0/0 g1.42 L0 v0 35.6 t16
pause 14954/14956 h42.1/156/192 f0/0/0 g0.562 L5 v0 [192,182,179,170,188] t18
kill 14939/14956 h41.7/113/145 f0/0/0 g0.54 L5 v0 [117,129,136,139,145] t17
scr 368/1856 h79.5/8677/9701 f20/16689/9489 g11.8 L0 v0 17393 t32
cpu 57589/112331 h1559/4453/9946 f23036/168812/0 g48.9 L0 v0 276/4/6200/7000 t45
link 7560/34150 h4583/9612/10005 f94663/199793/288 g284 L5 v0 103/9790/7000/7000 t46
ka.4 38558/38560 h36.1/3498/9416 f0/0/63226 g17.8 L1 v0 [6860] t36
kl.4 38408/38411 h33.9/231/436 f0/0/0 g5.12 L7 v0 [244,293,289,246,332,436,381] t57
zonal 14963/14960 h10.9/12.9/17.2 f0/0/0 g0.463 L0 v0 0.335/3.88 t15
brief 14970/14960 h40.9/53.7/65.5 f0/0/0 g0.515 L0 v0 0.337/4.85 t16
s.4 38611/38626 h32.3/41.6/63.1 f0/0/0 g1.54 L0 v0 3.02/3.41/146/1533/[4.24,3.19,3.95]/9.28/[947,964,1988] t25
s1 95494/95607 h180/419/1087 f0/0/0 g86 L0 v0 207/87.7/505/949/[5.72,6.34,6.74]/11/[3566,2184,4262] t60
# be2025d2, run 3: 350 s, host_wait_s 16.5
ka12 38531/38558 h40.9/3780/4386 f455/0/0 g59.4 L1 v0 [5380] t37
scr0 1967/1965 h33.4/50.8/69.9 f0/0/0 g0.631 L0 v0  t16
dack 14979/14960 h42.9/58.3/93.3 f0/0/0 g4.41 L0 v0 94.2 t16
dir 14960/14960 h41.7/54.9/62.2 f0/0/0 g1.51 L0 v0 35.1 t16
pause 14957/14956 h42.2/155/196 f0/0/0 g0.537 L5 v0 [175,175,182,196,174] t18
kill 14951/14956 h42/122/156 f0/0/0 g0.593 L5 v0 [132,136,149,156,139] t17
scr 2112/1982 h47.9/280/547 f0/0/3245 g14.2 L0 v0 680334 t27
cpu 53597/112319 h1838/4385/9464 f228/154015/1 g30.6 L0 v0 243/3/7000/7000 t48
link 15706/34412 h231/1988/2221 f106095/0/0 g109 L0 v0 104/0/7000/7000 t35
ka.4 38565/38555 h35/3083/3717 f0/0/0 g15.7 L1 v0 [4000] t37
kl.4 38417/38413 h33.9/275/498 f0/0/0 g4.93 L7 v0 [188,354,498,424,460,289,213] t54
zonal 14960/14960 h10.9/13/40.5 f0/0/0 g0.441 L0 v0 0.335/3.7 t15
brief 14976/14960 h41/53.9/76.8 f0/0/0 g0.514 L0 v0 0.337/4.54 t16
s.4 38609/38627 h32.3/42.3/64 f0/0/0 g1.55 L0 v0 2.98/3.33/148/1576/[3.12,4.19,3.98]/9.5/[1043,974,2354] t29
s1 95160/95597 h143/476/853 f0/0/0 g66.6 L0 v0 244/61.5/580/1018/[6.01,5.73,6.45]/11.8/[2329,3582,3694] t62
```
