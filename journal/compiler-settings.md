# Compiler settings, huge pages and checksums

Under the national preset every profile is flat, so a setting that speeds up all code could gain more than any one function.

`national-0.4` for 7 s at `d3b314f5`, three rounds on an idle machine with 32 virtual cores. The first round had cold memory and a busy host.

| Build | Hold p99 in ms | Worker cores | Node cores | Build time, three at once |
|---|---|---|---|---|
| Cargo's defaults | 138, 70, 69 | 10.0, 10.7, 11.1 | 12.8, 13.7, 13.8 | 194 s |
| Thin LTO | 71, 68, 66 | 10.4, 10.7, 10.9 | 13.4, 13.8, 13.6 | 199 s |
| Fat LTO, one codegen unit | 63, 58, 57 | 9.8, 10.0, 9.9 | 13.4, 13.6, 13.6 | 611 s |
| ... and `MIMALLOC_ALLOW_THP=1` for the nodes and the emulator | 84, 53, 51 | 9.9, 10.1, 10.1 | 12.5, 13.0, 13.1 | |

- **The release profile has thin LTO and one codegen unit.** Fat LTO links on one core for minutes, which the README's first command would pay.
- **Huge pages stay off.** They gain 5 ms once the machine's memory has been touched, and lose 20 before, as in [an earlier test](latency.md#huge-pages). An operator can set the variable.
- **The guess that cores measure a gain was wrong.** A faster node takes smaller batches and wakes more often, so its cores hardly fall. Latency shows the gain.
- **CRC64 in place of SHA-256 was not built.** At scale 0.3 the hash takes 0.08 cores in the nodes and 0.09 in the emulator, of 17. It would need unsigned payloads and a third step of the [probe](store-probe.md).
- **Profile-guided optimization was not tried.** Its profile is a binary file for one compiler version.
