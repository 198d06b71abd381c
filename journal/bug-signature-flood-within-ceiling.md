# A signature with normal matches was ignored on a busy link

Found by a developer (a model) in a rerun of a tester's script. A reflection flood of 8,000 pps on a link with 6,000 pps
was `legitimate`.

**Cause.** Since the fix for periodic traffic, such a signature needed twice the link's peak by itself.

**Fix.** Periodic traffic stays within the link's earlier peak, so a rise above that peak is evidence enough. The
signature still needs 8 times its normal rate.

**Cost.** None measured.

**Test.** `LabelsTest.SignatureWithNormalMatchesCountsOnALinkThatHasRisen`.
