# A limit at the victim's member hid the entry behind it

Found by the simulator (`irregular` 200804805 and 230803567, `early` 240601993, which are the tests). A small flood
reentered at the victim's member, on a link with a larger flood, and left on an unprobed customer link.

**Cause.** The outbound probes never saw it, and the inbound samples omit what a rule matches. Link samples were taken
only of known reentries.

**Fix.** A member with an unprobed customer link samples all of its own limited links.

**Cost.** Such a member has a further round about every 5 s while it limits one of its own links.
