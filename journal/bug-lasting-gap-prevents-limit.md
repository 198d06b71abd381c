# A lasting gap at the victim prevented every limit of a copied SYN flood

**Found by:** an independent tester (a model).

**Symptom:** With 5% of ERSPAN packets lost at the victim, a flood of 37 times its link's ceiling stayed `undecided`.

**Cause:** A gap makes every handshake unknown, and nothing bounded the wait for outcomes.

**Fix:** An outcome is known within 9 s or never. After 10 s of samples without any, SYNs are judged by their ceilings, as they are
when the answers take another route.

**Rejected:** Keeping outcomes in proportion to a gap's lost fraction. A merged gap has the largest fraction of its parts, which is
often 1.

**Cost:** Such an entry is named after 10 s at the earliest. A crowd above its ceiling can be limited during a lasting gap.

**Test:** `LossyMirrorTest.FloodIsJudgedByItsCeiling`.
