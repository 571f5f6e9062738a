# What the corrections cost in an overloaded close

21 nodes and the load generator shared one idle machine with 32 cores, which the last seconds saturate. The builds ran alternately, three times each.

```sh
tally testnet generate w --bids 160000 --carriers 2000 --min-lane-bids 5 --duration-ms 24000 --lead-ms 16000
printf 'at_ms,action,nodes,value\n-5000,pause,1-5,\n-5000,slow,6 7,300\n' > faults.csv
tally testnet replay w --faults faults.csv --output out --clients separate --skip-archive
```

| | `08fd9ab` | `1a77ee8` |
|---|---|---|
| CPU seconds of the machine | 2,243, 2,243, 2,223 | 2,332, 2,329, 2,271 |
| Timely bids uncounted | 3,474, 3,368, 2,669 | 3,601, 3,662, 3,013 |
| Seconds from the close to the result | 23.5, 23.3, 20.3 | 24.4, 22.8, 22.5 |
| Connections a page | 4.5, 5.0, 5.2 | 4.9, 5.2, 4.7 |

Neither build held the result. `1a77ee8` lost more bids in each pair, and 620 to 730 of its verdicts missed the checker's limit of 12 s after the result, which `08fd9ab` does not check.
With half the bids in 30 s, `1a77ee8` lost 0, 9 and 0 timely bids.
