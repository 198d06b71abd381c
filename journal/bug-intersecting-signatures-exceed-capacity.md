# Intersecting signatures passed more than the capacity

Found by `GeneratedVictimTest` 6207, once the samples of the victim's prefix had changed its timing. The victim stayed saturated, and lost 15.9%.

**Cause.** Rules divide a capacity by the flood that no separable signature removes: all leases' peaks less the separable ones. Two rules whose TTL
ranges intersected counted once in the first sum, and the separable one was then subtracted in full.

**Fix.** That flood is at least the peaks of the inseparable signatures. The seed loses 2.9%.

**Test.** `GeneratedVictimTest` 6207.
