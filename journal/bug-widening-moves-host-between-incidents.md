# A later alert moved a host to another incident

**How it showed.** Found by an independent tester (a model). An alert without a vector widened a host's older incident,
which took the host's other record out of its prefix's incident. Its lift and rate were lost.

**Cause.** A record joined the covering primary that was opened first, although that one had covered it last.

**Fix.** It joins the incident that covered it first, through any of its records. A widened record counts from its
widening.

**Test.** `WideningOfOlderIncidentTakesNoHostOutOfItsPrefix`.
