# A flood was split into signatures that did not contain it

Found by an independent tester (a model) and the simulator. A flood that changed its port every 4 s passed 2,900 of
8,000 pps, and one of ten repeated packets got ten negligible signatures.

**Cause.** Any filter that spared the clients was taken, however small or short-lived its part of the flood.

**Fix.** A signature must not split a set of repeated packets. Once a flood has left three signatures behind on a link,
the plain rule applies.

**Cost.** The plain rule also drops clients.

**Test.** `UnusualFloodTest.ChangingSourcePortGetsPlainRule` and the schedule file `signature-per-packet`.
