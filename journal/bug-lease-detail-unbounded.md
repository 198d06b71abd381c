# A member's lease reports had no size limit

**How it showed.** Found by an independent tester (a model). One `detail` of 300 KiB removed the path and the honest
limits from a closed incident. Reports of 4 MiB each grew the victim's manager to 670 MiB in 90 s.

**Cause.** The driver kept each reported status whole, and the close then truncated the findings to fit its event.

**Fix.** The driver copies known fields only, each with a bound: 256 bytes of `detail`, 4 KiB of other affected links,
32 KiB of rule features per member, and a nonce of the protocol's size. The same reports now leave it at 35 MiB.

**Cost.** A longer `detail` is cut in the victim's view.

**Test.** `InventedLeaseTest.LongDetailErasesNoFindings`.
