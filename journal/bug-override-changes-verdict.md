# An order named a legitimate link, and its rate flapped

Found by an independent tester (a model). After `ordered`, a link whose handshakes all complete was a flood for good. A
new tolerated rate did not reach such a limit either.

**Cause.** The new limit was not marked as manual, so it named its link. Its lease was then treated like one with a
flood: counts extended it, it was opened to probe for the flood, and a provisional decision could not change it.

**Fix.** An override changes no verdict. A lease that came into force without a flood follows the current settings,
lasts only as long as the override, and names nothing.

**Cost.** None measured.

**Test.** `OperatorSettingsTest.OrderWithoutRateIsSteadyAndNamesNoLink`.
