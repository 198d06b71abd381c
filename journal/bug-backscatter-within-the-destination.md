# Forged sources within the alerted prefix got the victim's link limited

Found by an independent tester (a model). A SYN flood forged sources in the member's /22, which the alert named. The
victim's SYN-ACKs went to the same /22, became a second flood, and got a rule of 50 pps on the victim's link.

**Cause.** Every packet toward the destination counted as traffic that the victim receives, including its own replies.

**Fix.** Each sample stream records the requests with sources in the destination that each customer link delivers. Replies
from the destination that enter on that link are legitimate up to the rate that those requests explain. A query whose
samples may include such replies carries no order, because one probe's answer cannot make that comparison.

**Rejected.** A solicited group for the destination's own sources would also excuse a SYN-ACK flood that forges them on any
other link.

**Cost.** Such incidents' first limits need a separate order, which takes one more round trip.

**A second link.** Replies on another customer link of the member count too, if they come from the addresses or ports to which
the requests went. A customer's flood that imitates them waits until 45 s after the requests are limited.

**Test.** `BackscatterTest`.
