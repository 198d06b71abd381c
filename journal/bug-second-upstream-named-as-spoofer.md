# A second upstream was limited and listed as a spoofer

Found by an independent tester (a model). A victim sent half of its NTP queries to 32 servers through another network. That link
carried no attack packet, but lost 150 of 200 queries a second.

**Cause.** The answers to those queries are unproven, so their servers counted as reflectors.

**Fix.** A reflector's replies must have the flood's signature, if the service has one, and it must not be a server in the
profile. A profile can have learned the flood, so the sources that a limit matches are added while under 8 reflectors are known.

A first version compared addresses, which never matched: the profile keeps only the sources' networks.

**Cost.** None measured. New servers whose answers the flood's rule matches still count as reflectors; only `multihomed` protects
their link.

**Test.** `SecondUpstreamWithOnlyRealQueriesIsNoEntry`.
