# A probe that was late once delayed a limit by two rounds

**Found by:** A model's run of the burst with 1,000 networks, on a machine that was short of CPU time.

**Symptom:** Two of 100 incidents were limited after 13 and 15 s, and all others within 6.5 s. In each, one probe had timed out.

| Late probe | Cause | Fix | Test |
|---|---|---|---|
| The victim's | After 2 s, a round of 166 uploaded samples went first. It has no labels and no order, but the victim's own samples waited 5 s for its end, and then for the backoff | Until an entry is named, the first round of the victim's samples does not wait | `FirstOwnRoundDoesNotWaitForARoundOfUploadedSamples` |
| The entry's | The member reported the link as unknown after 1 s. A late lookup would still have placed the limit, but a late summary was discarded. The log does not show which of the two was late | A late summary of an edge link leads to the lookup and the limit | `SummaryThatArrivesAfterTheAnswerStillPlacesTheLimit` |

**Cost:** Two rounds overlap once. A late edge link gets the lookup that it would have got in time.

The first fix at first also applied after a takeover, where limits exist. That shifted the timing of `varied` 241110906, whose flood changes its headers 50 s later, and its new rule then came 5 s late.
That delay is not diagnosed.
