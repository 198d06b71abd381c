# Ordinary traffic left a flooded host 96 samples a second

**Found by** an independent tester (a model), with 50,000 pps to a /22 beside the victim.

**Symptom:** Of 95 entries with 1.05% of a reflection each, none was named within 10 s, and 99% of the flood passed.

**Cause:** The link's samples were divided equally among 256 partitions, whether or not one had an incident.

**Fix:** Once other destinations' samples are thinned, those with an incident are sampled again by a ring of their own. Separate classes within one ring
were rejected: its vectorized first test cannot tell a host from its neighbors, so the whole flood would take the slow path of the neighbors' class.

**Cost:** A second pass over each batch, and up to 60 MB, only during an incident on such a link. The first round, and rounds on the time before the alert, still have the link's samples.

**Test:** `BusyLinkTest.HostWithAnIncidentHasItsOwnSampleBudget`.
