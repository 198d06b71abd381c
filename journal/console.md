# A readable attack path

## Problem

An engineer on call needs four facts: where the flood enters, what is limited, what is unknown and how
to stop a limit. The page must show them for 3 networks and for 1,000, with no library or build step.

## The graph

| Option | Result |
|---|---|
| The whole alliance, force-directed | Not built. At 1,000 networks most nodes carry none of the flood, and positions would move on every refresh |
| Layers, with every confirmed hop downstream of the 12 largest entries | Built first. On a 40-network lab with multipath it had 19 members, with lines that crossed each other and ran behind unrelated members. An entry's path could not be followed |
| Layers, with one hop per member toward the victim | Chosen. The same topology gives a tree with no crossing. Clicking an entry draws all of its paths |

A member's main hop is the one to the receiver nearest the victim, then the one with the higher rate.
Rates are compared by their rounded base-2 logarithm, so that noise rarely reorders an even split. The
cost is that the overview hides secondary paths, which its heading says.

## Updating the page

The page is rebuilt every second. Replacing the document's nodes is simplest, but it loses focus,
selection and scroll positions, so `web/dom.js` patches them instead.

For scale I gave headless Chromium a synthetic API response built from the paths of
`bifrost-lab generate --networks 1000 --probes 15000 --entries 300`: 300 entries, 928 path links and
330 unreached members, 378 kB. No 1,000-network lab was running. The times are medians of 15 refreshes
with unchanged data, including layout, on a heavily loaded 32-core machine.

| Entries drawn | Members drawn | Replace (ms) | Patch (ms) |
|---|---|---|---|
| The 12 largest | 27 | 447 | 83 |
| All 300 | 258 | 685 | 134 |

The 12 largest entries carried 49% of that flood, and one line below the graph sums the other 288.

Polling was kept over server-sent events, without a measurement: it needs no second protocol in the
server, and a failed poll is what marks the page as stale.

## Acting on the right lease

Patching by position kept the focused button and changed its handler when a row above it ended, so
Enter revoked the next lease. Rows, cards and buttons now carry a key, and an element is reused only
for the same key. Keying the rows alone would not do: Revoke moves into Approve's position within a row.

A double tap confirmed a dialog because its second half landed on the new button. The button is now
disabled for 600 ms. Typing a word to confirm was rejected as too slow on a phone during a flood.

A dialog can be older than a colleague's decision, and no check in the browser closes that race, so
the approval carries the state that the operator saw and the manager answers 409 if it differs.

A write without an answer may still be stored. Only a 4xx or `busy` answer is shown as "Not changed".
After an approval the dialog waits up to 5 s for the rule and otherwise says that there is none.

An alert's `tolerated_pps` replaces that of the incident it merges into, which scripts may rely on. The
console therefore sends the alert without a rate and sets it only if the incident is new. The cost is
that the first limits can have the default rate for one round trip.
