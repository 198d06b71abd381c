# A prefix's ACK rule got a host's clients a SYN rule

**Found by:** a tester (a model), on the daemons. The SYN rule followed the ACK rule by 10 s, and 17% of the connections failed.

**Cause:** The host's driver has no count of another incident's rule, and used its rate of drops. That rate was 0 for the first 10 s, and always
without a drop counter, so every handshake whose ACK the rule had dropped counted as failed.

**Fix:** An unmeasured rate is unknown. Clients whose ACKs are dropped send no more SYNs, so no failure counts behind such a rule while the link is within its ceiling.
A rate is also unmeasured in the interval in which drops resume. A measured one is tripled, because the counter is read only every 5 s.

**Cost:** Behind such a rule, a SYN flood within its link's ceiling waits for the measurement, and is not limited if the router counts no drops. The incident's queries carry no order meanwhile.
A crowd above the ceiling can still be misjudged until the measurement.

**Tests:** `PrefixAckRuleTest`.

**Regression:** Another tester (a model) found that an idle rule delayed a small SYN flood's name to 11.5 s. A counter that is unchanged for 6 s now shows an idle rule (`MissingBaselineTest`).
While the rule drops ACKs, such a flood can stay unlimited.
