# `doctor` stopped the probes from learning

Found by an independent tester (a model). After `bifrost doctor`, a new probe had no ceiling for 90 s. Its detector
missed floods, or it learned one as normal.

**Cause.** Every sample request started a watch, and watched destinations are not learned. `doctor` samples each whole
prefix.

**Fix.** Looking changes nothing. A live trace marks its request `is_passive`, which starts no watch.

**Cost.** One protocol field. The absent field means a watch, so that incidents of a 0.4.0 manager still pause learning.
The fix therefore needs both the manager and the probe upgraded.

**Test.** `ProfileTest.PassiveRequestsDoNotPauseLearning`.
