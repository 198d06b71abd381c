# Fault campaigns after 0.1.0

## Changes to the checker

A check changed only where it demanded what no implementation could know or do. Each change has a unit
test on both sides of its boundary.

### A closed incident's entries

In focused seed 33132, the first entry's probe was paused from 5 s to 97 s, so the reentry was rightly
named as the ingress. The incident was closed at 82 s. The checker judged the stored list anew at each
read, and at 147 s the fault was too old to explain it. A closed incident sends no queries and its list
is a record, so the list may now also be right as of the close. Open incidents are judged as before,
and a link that the flood never crossed is a violation at any time.
