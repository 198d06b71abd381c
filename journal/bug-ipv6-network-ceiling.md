# An IPv6 /64 had the ceiling of its /48

Found by an independent tester (a model). A flood on a quiet /64 in a busy /48 was missed, or got a loose rule.

**Cause.** A prefix without an entry is bounded by the sum of its hosts, and a /64 has 2^64.

**Fix.** Each /64 with traffic has an entry. In a table of 0.4.0, each /64 with a stored host starts from the ceiling of
its /48.

**Cost.** More of the 16,384 entries. The stored table has one new field, which 0.4.0 ignores.

**Test.** `CeilingTest.Ipv6NetworkHasItsOwnWithinABusySite` and
`CeilingTableTest.StoredTableWithoutNetworkEntriesKeepsTheCeilingOfTheSite`.
