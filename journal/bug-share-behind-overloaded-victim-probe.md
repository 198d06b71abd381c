# An entry's share is too low behind an overloaded probe

**Found by:** `test_probe_overload.py` in CI: a median of 0.643 for 0.75 with the victim's probe overloaded, and later 0.640 with the entry's. 0.1 is allowed. The error is always downward.

## The samples in an entry's gap

**Cause:** They end at a boundary of the entry's member. `EntryRates::add_round` counted them for that boundary and not for the entry, unless the probe had reported a partial loss.
In a round that used the entry's count, they were in the total twice. With 240 of an entry's 300 samples in a gap, its share was 0.15 or 0.47 for 0.75.

**Fix:** They count for the entry if it is the member's only unobserved way in, and otherwise up to its count. The count alone would not do, because in a first round it still lags.

**Tests:** `EntryGapTest`.

## The test's generator

The test's 0.75 is not always the truth. On a shared host, the router's interface counters at the alert gave the larger entry 0.53 to 0.74 of the packets in eight runs: its `tcpreplay`
had fallen behind, and caught up at up to twice its rate after the limit. The first share was within 0.02 of those counters in seven runs, and 0.06 below them in one.
Six of the runs had the entry's probe overloaded and the fix, with medians of 0.71 to 0.77. Four runs without the fix gave 0.69 to 0.78.

That may explain the failures in CI, but no failing run had the counters. `test_syn_floods_share_is_right_behind_an_overloaded_probe` therefore stays an expected failure that is not strict.
