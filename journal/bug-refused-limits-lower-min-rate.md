# Refused limits lowered the minimum rate

**How it showed.** Found by an independent tester (a model). The only rule passed a tenth of `min_rate_pps`.

**Cause.** The manager divided the minimum by the order's limits before it checked them.

**Fix.** Only installed rules share the minimum. The enforcer divides it, and again whenever one of them starts or
ends.

**Cost.** An enforcer of 0.4.0 under an upgraded manager gives each rule the whole minimum.

**Test.** `SharingTest.OnlyInstalledRulesShareTheLowestRate`.
