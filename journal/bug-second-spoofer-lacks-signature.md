# A second spoofer without the first one's signature got no rule

Found by an independent tester (a model), as a regression of [the fix for a second upstream](bug-second-upstream-named-as-spoofer.md).
Two spoofers used DNS at once. One's replies got a signature, and the other's had the length of the victim's own answers. Its link
was no entry, and 300 of its 600 replies a second arrived.

**Cause.** Once a service had a signature, no reply without it could show a reflector, whatever its rate.

**Fix.** Unproven replies without a signature count if they exceed twice all of the victim's normal replies from the service, which
queries that only move to another network cannot cause. The profile's servers are still excluded. The link now gets its rule
1.5 s after the start, and 50 replies a second arrive.

Rejected without a trial: counting every source that a limit matches. A rule on the whole vector also matches the answers to a
second upstream's queries.

**Cost.** During such a surplus, new servers that answer real queries from another network count as reflectors, as they do without
a signature. A smaller second reflection is still not traced. If it shares the first one's link with another request length, that
link's rule is proposed for `other_requests`.

**Test.** `SurplusRepliesTest`. Twelve variants of a test with managers failed to show the bug: each had the same result with and
without the fix. The one that was examined had a signature on the sources of both reflections.
