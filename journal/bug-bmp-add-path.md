# BMP from FRR published wrong prefixes for a peer with ADD-PATH

**Found by:** an independent tester (a model).

**Symptom:** `198.19.2.0/25` was published as `0.0.0.0/0`, and `3fff:210:abcd::/48` as `abcd::/16`.

**Cause:** FRR omits the path identifiers that its Peer Up has negotiated. The parser tried the negotiated format first, and some prefixes are also an identifier and a shorter prefix.

**Fix:** Each UPDATE is parsed in both formats. One that is valid in only one sets the format of that table for the session; prefixes with trailing bits, or repeated ones,
do not count as valid without identifiers. Until then, an identifier of 2^24 or more is taken for a prefix. The router's `sysDescr` is not used, because a later FRR may send identifiers.
The Peer Ups of a Loc-RIB, which may be one per family, now add up.

**Cost:** Two parses for such a peer. A router's first UPDATEs are misread if their large identifiers happen to form canonical prefixes.

**Tests:** `BmpSessionTest.ReadsAmbiguousPrefixesOfARouterThatOmitsPathIdentifiers`, `ReadsAmbiguousPrefixesOfARouterThatSendsPathIdentifiers`.
