# A relay that shifts a query's time

Relays translate the reference time between monotonic clocks, outside the signature. The origin's check of the signed ages
accepts any shift up to the delay that the relay adds. With 400 ms hops, a shift of 200 ms passed. The responder then searched
the wrong time and answered "not seen". Traces asked again above 1 s; incidents had no bound.

The options were compared by reasoning; only the last was built.

| Option | Why not |
|---|---|
| The origin signs its wall time, and the responder refuses a difference beyond the allowed skew | The first guess. Two clocks may differ by 4 s, and a round times out after 3 s, so it bounds nothing. A wrong clock would stop tracing |
| The responder also searches around the signed wall time | Protects the first round too, but honest skew then widens every lookup by up to 4 s |
| The origin learns each responder's offset from its fastest answers | Needs no wall clock, but misses a relay that shifts from the start |
| **The responder signs the wall time that it used, and the origin widens later queries** | Chosen |

The origin knows the range of shifts that the round trip permits. If the wall clocks' difference lies in that range and exceeds
100 ms, it may be a shift. If it lies outside, the clocks are wrong and say nothing, and a range above 1 s counts instead. Either
case repeats a trace, or widens that member's windows in the incidents' rounds of the next 10 s. No answer is refused, so a wrong
clock costs at most a wider search.

## What has no fix

A shift by *s* with agreeing clocks produces the same signed messages as no shift, a path that is slower by *s* in one direction, and
clocks that differ by *s*. So the origin can only search both, and cannot know of the need before the first answer. Searching both
always would widen every window by the round trip.

## A search beyond retention

A trace's last attempt adds 8 s to a window that may already be 64.5 s long, after up to 16 s of waiting, and buckets last 75 s.
Shortening it would answer "not seen" for a time that a shift can hide. The gap is real, but its cause is the path, so the member
is now `delayed` and not `expired`.

## A capture with a wrong clock

The packets of an upload were addressed to the uploading member, so its own probes have them. If they lack most at their
timestamps, 64 are looked up locally over the whole retention window, and only a significant match repeats the trace.
Repeating every trace without a match would cost each member seven times the buckets, and "no match" is no usable test: by the
false-match rate, 1,200 link directions give about 0.2 false matches per packet in a 9 s window.
