# An aggregate closed its hosts' incidents early

**How it showed.** Found by an independent tester (a model). They closed 65 s after the flood instead of 15 minutes, and
a second wave passed.

**Cause.** Closing an idle aggregate was the only way to end it, and that closed its merged incidents.

**Fix.** An aggregate is retired instead, and its hosts are targets again.

**Cost.** A new kind of stored event.

**Test.** `MergeTest.HostsOutliveTheirAggregate`.
