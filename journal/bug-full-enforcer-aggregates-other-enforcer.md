# A full enforcer made its member aggregate another enforcer's hosts

**Found by:** A tester, a model, with two nftables enforcers of 10 and 200 rules.

**Symptom:** Four hosts behind the full enforcer stayed unlimited for over 40 s, while 40 host rules of the other one were joined into a /24.

**Cause:** The aggregator joined the closest hosts of the whole member, although only the full enforcer's rules make room.

**Fix:** A member reports the free rules of its emptiest enforcer. If it refuses a rule and still reports free ones to every driver, the
hosts of the refused links are joined first.

**Remaining:** A requester does not learn which links share an enforcer; that needs a new field. If the refused links alone allow no
aggregate, or all enforcers are full, the closest hosts of the whole member are joined as before.

**Cost:** If every report of a member with one enforcer predates the refusal, its aggregate may be wider than necessary.

**Tests:** `FullEnforcerTest`.
