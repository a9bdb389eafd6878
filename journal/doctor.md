# Predicting latency on a bucket that nobody has measured

## The problem

Every figure came from the emulator, and the gain of overlapping slots depends on a property of the store that no provider documents: whether
PUTs that start a millisecond apart have independent latencies. A user needs to know what their bucket gives before they deploy.

## Options

| Option | Result |
|---|---|
| Start a node on a scratch prefix and run the on-sale | Not built. It measures one rate, needs the user's machine to generate that load, and says nothing about why |
| A formula from the percentiles | Not built. It would repeat the slot policy, whose interval and repeats adapt, and go stale with each change of it |
| Replay a recorded series of PUTs under the real policy, in simulated time | Chosen. The model that tests the policy already did this with synthetic latencies, so it only needed a closure in place of a function pointer |

The series is indexed by time, not sampled at random, so correlation, slow episodes and bursts of errors reach the policy as they happened.
Sizes other than the series' 32 KiB shift it by the difference of interpolated medians.

## What failed

- **Replaying throttled PUTs as failures.** On `gcs` the series of 1,000 PUTs and 1,000 deletes a second was twice the store's limit. The replay kept failing half
  of the PUTs however far the policy backed off, and predicted p99 11,459 ms against a measured 62. A limit on the rate is no property of a moment.
  The doctor now halves its rate while over 5% are throttled, and predicts at that interval: 59 against 65. `degraded` refuses about 2%, which are still replayed.
- **Retrying every delete at once.** In a 30 s series on `gcs`, thousands of retries kept the store at its limit until they timed out. The series now makes
  one attempt for each object, and deletes the rest afterwards, 48 at a time.
- **Ten seconds on `degraded`** predicted p99 162 and the benchmark measured 37, because only one of them met an episode. With 30 s it was 207 against 165.

## Constants

The time outside the store is 1.5 ms, which fitted p50 on every profile within 2 ms at 15,000 writes/s. The p99 is 2 to 3 ms too low on fast stores, where
thread wake-ups show. Requests outside the log were first guessed as 7 PUTs a second, which overstated the bill at 500 writes/s by a tenth; 5 is within 4%.
The byte counts for traffic between zones were compared with the measured bill of `slotdb status`.
